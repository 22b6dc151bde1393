# Rules for one cluster. docs/runbooks.md has a section for each alert.
#
# Around a change of leader, two coordinators can both have a sample of one shard, so
# every sum first takes the maximum by shard.
groups:
  - name: nimbara
    rules:
      - record: nimbara:segments:sum
        expr: sum(max by (shard) (nimbara_shard_segments))
      - record: nimbara:minimum_health:min
        expr: min(nimbara_shard_minimum_health)
      - record: nimbara:segments_below_threshold:sum
        expr: sum(max by (shard) (nimbara_shard_segments_below_threshold))
      - record: nimbara:segments_unrecoverable:sum
        expr: sum(max by (shard) (nimbara_shard_segments_unrecoverable))
      - record: nimbara:repair_queued_segments:sum
        expr: sum(max by (shard) (nimbara_shard_repair_queued_segments))
      - record: nimbara:repair_deferred_segments:sum
        expr: sum(max by (shard) (nimbara_shard_repair_deferred_segments))
      - record: nimbara:repair_bytes:rate2m
        expr: sum(max by (shard, direction) (rate(nimbara_shard_repair_bytes_total[2m])))
      - record: region_state:nimbara_nodes:max
        expr: max by (region, state) (nimbara_nodes)

      - alert: SegmentsUnrecoverable
        expr: nimbara:segments_unrecoverable:sum > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} segments have fewer than 29 retrievable pieces."
          runbook: docs/runbooks.md#segmentsunrecoverable

      - alert: SegmentsAtRisk
        expr: nimbara:minimum_health:min < scalar(max(nimbara_repair_urgent_threshold) or max(last_over_time(nimbara_repair_urgent_threshold[1d])))
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The lowest segment health is {{ $value }}, and a segment needs 29 pieces."
          runbook: docs/runbooks.md#segmentsatrisk

      - alert: RepairStalled
        expr: nimbara:repair_queued_segments:sum > 0 and nimbara:repair_bytes:rate2m == 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} segments are queued, and repair transfers nothing."
          runbook: docs/runbooks.md#repairstalled

      - alert: RepairBacklog
        expr: nimbara:segments_below_threshold:sum > 0 and nimbara:segments_below_threshold:sum >= nimbara:segments_below_threshold:sum offset 1h
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} segments are below the repair threshold, and the number is not falling."
          runbook: docs/runbooks.md#repairbacklog

      - alert: RepairDeferred
        expr: nimbara:repair_deferred_segments:sum > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} segments cannot be repaired now."
          runbook: docs/runbooks.md#repairdeferred

      - alert: SegmentsInconsistent
        expr: sum(max by (shard) (nimbara_shard_segments_inconsistent)) > sum(max by (shard) (nimbara_shard_segments_inconsistent offset 1h))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "An uploader has coded segments inconsistently."
          runbook: docs/runbooks.md#segmentsinconsistent

      - alert: ShardReportMissing
        expr: (count(count by (shard) (nimbara_shard_segments)) or vector(0)) < scalar(max(nimbara_raft_shards) or vector(1))
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "Only {{ $value }} shards report their health."
          runbook: docs/runbooks.md#shardreportmissing

      - alert: ScanOutdated
        expr: max(nimbara_shard_scan_age_seconds) > 3600
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The oldest scan of a shard started {{ $value | humanizeDuration }} ago."
          runbook: docs/runbooks.md#scanoutdated

      - alert: UploadsRefused
        expr: max(nimbara_uploads_refused) == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The nodes with free space are too few or too concentrated for a safe upload."
          runbook: docs/runbooks.md#uploadsrefused

      - alert: TwoRegionGuaranteeUnavailable
        expr: max(nimbara_two_region_guarantee_unavailable) == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The regions are too few or too small for segments to survive the loss of any two."
          runbook: docs/runbooks.md#tworegionguaranteeunavailable

      - alert: RepairSpaceLow
        expr: max(nimbara_region_loss_missing_bytes) - max(nimbara_region_loss_usable_bytes) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "After the loss of the largest region, repair would lack {{ $value | humanize }}B of usable space."
          runbook: docs/runbooks.md#repairspacelow

      - alert: CapacityLow
        expr: max(nimbara_nodes_free_bytes) / (max(nimbara_nodes_free_bytes) + max(nimbara_nodes_used_bytes)) < 0.2
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the space on nodes is free."
          runbook: docs/runbooks.md#capacitylow

      - alert: RegionOffline
        expr: sum by (region) (region_state:nimbara_nodes:max{state="offline"}) / sum by (region) (region_state:nimbara_nodes:max{state!~"exited|disqualified"}) > 0.3
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the nodes in {{ $labels.region }} are offline."
          runbook: docs/runbooks.md#regionoffline

      - alert: MassSilence
        expr: max(nimbara_nodes_mass_silence) == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Over a third of the nodes send no heartbeats but answer probes."
          runbook: docs/runbooks.md#masssilence

      - alert: FleetLeaseExpired
        expr: max(nimbara_fleet_lease_expired) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Customers are refused, because too few nodes are in contact with the coordinators."
          runbook: docs/runbooks.md#fleetleaseexpired

      - alert: DuplicateNodes
        expr: max(nimbara_nodes_duplicated) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} node identities each run in two processes."
          runbook: docs/runbooks.md#duplicatenodes

      - alert: NodesUnreachable
        expr: >-
          max(nimbara_nodes_unreachable > 0)
          >= 0.01 * sum(max by (region, state) (nimbara_nodes{state!~"disqualified|exited"}))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes sent heartbeats but accept no connection."
          runbook: docs/runbooks.md#nodesunreachable

      - alert: ExitBlocked
        expr: sum(max by (shard) (nimbara_shard_exit_blocked_pieces)) > 0
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} pieces of exiting nodes cannot be moved."
          runbook: docs/runbooks.md#exitblocked

      - alert: AuditBrakeEngaged
        expr: max(nimbara_audit_brake_engaged) == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Most audit challenges fail, so deadlines and disqualifications have stopped."
          runbook: docs/runbooks.md#auditbrakeengaged

      - alert: AuditRegionSilent
        expr: max(nimbara_audit_silent_regions) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Most online nodes of a region do not answer audits."
          runbook: docs/runbooks.md#auditregionsilent

      - alert: WorkerRouteBroken
        expr: max(nimbara_audit_unrouted_nodes) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Nodes answer the audits of a coordinator but not those of the workers."
          runbook: docs/runbooks.md#workerroutebroken

      - alert: WitnessFaulty
        expr: max(nimbara_audit_faulty_witnesses) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A gateway or a worker fails to read from most nodes, or from a region that its peers reach."
          runbook: docs/runbooks.md#witnessfaulty

      - alert: ManyNodesUnserving
        expr: max(nimbara_audit_mass_unserving) == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Many online nodes leave reads unserved."
          runbook: docs/runbooks.md#manynodesunserving

      - alert: MassVerdict
        expr: max(nimbara_audit_mass_verdict) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Many nodes were suspended or disqualified in the last hour."
          runbook: docs/runbooks.md#massverdict

      - alert: AuditCoverageLow
        expr: max(nimbara_audit_coverage_low) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Audits do not reach every node that holds pieces."
          runbook: docs/runbooks.md#auditcoveragelow

      - alert: WorkerSuspended
        expr: nimbara_worker_work_share == 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "Worker {{ $labels.worker }} cannot use the storage nodes, and takes no repair work."
          runbook: docs/runbooks.md#workersuspended

      - alert: WorkerSpoolFailing
        expr: increase(nimbara_worker_spool_errors_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The spool of worker {{ $labels.instance }} is full or fails, so it may discard rebuilt pieces."
          runbook: docs/runbooks.md#workerspoolfailing

      - alert: WorkerShardsUnreachable
        expr: nimbara_worker_unreachable_shards > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Worker {{ $labels.instance }} gets no repair work from {{ $value }} shards, whose leaders do not answer it."
          runbook: docs/runbooks.md#workershardsunreachable

      - alert: WorkersAbsent
        expr: max(nimbara_audit_workers_absent) == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "No worker asks for work."
          runbook: docs/runbooks.md#workersabsent

      - alert: TaskPaused
        expr: max by (task) (nimbara_paused) == 1
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.task }} has been paused for two hours."
          runbook: docs/runbooks.md#taskpaused

      - alert: GarbageCollectionFailing
        expr: max(nimbara_gc_failed_shards) > 0
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "The last garbage collection cycle failed on {{ $value }} shards."
          runbook: docs/runbooks.md#garbagecollectionfailing

      - alert: ReconciliationPending
        expr: max(nimbara_unlisted_online_nodes) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} online nodes have not been reconciled since a restore or an override."
          runbook: docs/runbooks.md#reconciliationpending

      - alert: BackupBehind
        expr: max(nimbara_backup_age_seconds and nimbara_backup_continuous == 1) > 30
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The last restore point of the continuous backup is {{ $value | humanizeDuration }} old."
          runbook: docs/runbooks.md#backupbehind

      - alert: BackupOverdue
        expr: max(nimbara_backup_age_seconds) > max(nimbara_gc_trash_retention_seconds) / 2
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The metadata has had no backup for {{ $value | humanizeDuration }}."
          runbook: docs/runbooks.md#backupoverdue

      - alert: GarbageCollectionStalled
        expr: max(nimbara_gc_cycles_total) == max(nimbara_gc_cycles_total offset 3d)
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "No garbage collection cycle has completed for three days."
          runbook: docs/runbooks.md#garbagecollectionstalled

      - alert: GroupWithoutLeader
        expr: min(nimbara_raft_groups_without_leader) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} Raft groups have no leader."
          runbook: docs/runbooks.md#groupwithoutleader

      - alert: CoordinatorUnreachable
        expr: min by (member) (nimbara_raft_member_reachable) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Coordinator {{ $labels.member }} is unreachable from another coordinator."
          runbook: docs/runbooks.md#coordinatorunreachable

      - alert: ZoneLossNotSurvived
        expr: min by (zone) (nimbara_raft_zone_dependent_groups) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: '{{ $value }} Raft groups would have no quorum without {{ or $labels.zone "the coordinators that have no zone" }}.'
          runbook: docs/runbooks.md#zonelossnotsurvived

      - alert: CoordinatorProblem
        expr: nimbara_coordinator_problem == 1
        labels: {severity: warning}
        annotations:
          summary: "Coordinator {{ $labels.instance }} has the problem {{ $labels.cause }}."
          runbook: docs/runbooks.md#coordinatorproblem

      - alert: ReplicasPassive
        expr: nimbara_raft_replicas{state="passive"} > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} replicas that have not recovered."
          runbook: docs/runbooks.md#replicaspassive

      - alert: ProcessDown
        expr: up{job=~"nimbara-.*"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} at {{ $labels.instance }} cannot be scraped."
          runbook: docs/runbooks.md#processdown

      - alert: CertificateExpiring
        expr: nimbara_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.certificate }} certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
          runbook: docs/runbooks.md#certificateexpiring

      - alert: WebhookFailing
        expr: max(nimbara_webhook_pending_events) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} node events wait for the webhook."
          runbook: docs/runbooks.md#webhookfailing

      - alert: GatewayCannotServe
        expr: nimbara_gateway_can_serve == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} fails its self-test."
          runbook: docs/runbooks.md#gatewaycannotserve

      - alert: GatewayErrors
        expr: |
          (
            sum by (instance) (rate(nimbara_gateway_requests_total{status=~"5..",status!="501"}[5m]))
            - sum by (instance) (rate(nimbara_gateway_rate_limited_total[5m]))
          ) / sum by (instance) (rate(nimbara_gateway_requests_total[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} answers {{ $value | humanizePercentage }} of requests with a server error."
          runbook: docs/runbooks.md#gatewayerrors

      - alert: GatewayResponsesAborted
        expr: rate(nimbara_gateway_aborted_responses_total[10m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} aborts downloads after their headers."
          runbook: docs/runbooks.md#gatewayresponsesaborted

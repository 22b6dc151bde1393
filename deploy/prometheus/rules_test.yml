# Run with: promtool test rules rules_test.yml
rule_files: [rules.yml]

tests:
  - name: a shard that two coordinators report is counted once
    interval: 1m
    input_series:
      - {series: 'nimbara_shard_segments_unrecoverable{instance="a",shard="0"}', values: 3+0x5}
      - {series: 'nimbara_shard_segments_unrecoverable{instance="b",shard="0"}', values: 3+0x5}
      - {series: 'nimbara_shard_segments_unrecoverable{instance="b",shard="1"}', values: 4+0x5}
    alert_rule_test:
      - eval_time: 3m
        alertname: SegmentsUnrecoverable
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: 7 segments have fewer than 29 retrievable pieces.
              runbook: docs/runbooks.md#segmentsunrecoverable

  - name: a cluster in which no shard reports raises an alert
    interval: 1m
    input_series:
      - {series: 'nimbara_raft_shards{instance="a"}', values: 2+0x15}
    alert_rule_test:
      - eval_time: 12m
        alertname: ShardReportMissing
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: Only 0 shards report their health.
              runbook: docs/runbooks.md#shardreportmissing

  - name: repair is stalled only after its traffic has stopped
    interval: 15s
    input_series:
      - {series: 'nimbara_shard_repair_queued_segments{instance="a",shard="0"}', values: 9+0x140}
      - {series: 'nimbara_shard_repair_bytes_total{instance="a",shard="0",direction="read"}', values: 0+100x60 6000+0x80}
    alert_rule_test:
      - {eval_time: 14m, alertname: RepairStalled, exp_alerts: []}
      - eval_time: 30m
        alertname: RepairStalled
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: 9 segments are queued, and repair transfers nothing.
              runbook: docs/runbooks.md#repairstalled

  - name: one isolated coordinator does not make a group leaderless
    interval: 1m
    input_series:
      - {series: 'nimbara_raft_groups_without_leader{instance="a"}', values: 0+0x5}
      - {series: 'nimbara_raft_groups_without_leader{instance="b"}', values: 17+0x5}
    alert_rule_test:
      - {eval_time: 4m, alertname: GroupWithoutLeader, exp_alerts: []}

  - name: a rate-limited customer does not page the operator
    interval: 1m
    input_series:
      - {series: 'nimbara_gateway_requests_total{instance="a",status="503"}', values: 0+50x15}
      - {series: 'nimbara_gateway_rate_limited_total{instance="a"}', values: 0+50x15}
      - {series: 'nimbara_gateway_requests_total{instance="b",status="503"}', values: 0+50x15}
      - {series: 'nimbara_gateway_requests_total{instance="b",status="200"}', values: 0+150x15}
      - {series: 'nimbara_gateway_rate_limited_total{instance="b"}', values: 0+0x15}
    alert_rule_test:
      - eval_time: 12m
        alertname: GatewayErrors
        exp_alerts:
          - exp_labels: {severity: critical, instance: b}
            exp_annotations:
              summary: b answers 25% of requests with a server error.
              runbook: docs/runbooks.md#gatewayerrors

  - name: WitnessFaulty follows the control leader, after its delay
    interval: 1m
    input_series:
      - {series: 'nimbara_audit_faulty_witnesses{instance="a"}', values: 0+0x20}
      - {series: 'nimbara_audit_faulty_witnesses{instance="b"}', values: 0 1+0x19}
    alert_rule_test:
      - {eval_time: 1m, alertname: WitnessFaulty, exp_alerts: []}
      - eval_time: 3m
        alertname: WitnessFaulty
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: A gateway or a worker fails to read from most nodes, or from a region that its peers reach.
              runbook: docs/runbooks.md#witnessfaulty

  - name: ManyNodesUnserving follows the control leader, after its delay
    interval: 1m
    input_series:
      - {series: 'nimbara_audit_mass_unserving{instance="a"}', values: 0+0x20}
      - {series: 'nimbara_audit_mass_unserving{instance="b"}', values: 0 1+0x19}
    alert_rule_test:
      - {eval_time: 5m, alertname: ManyNodesUnserving, exp_alerts: []}
      - eval_time: 7m
        alertname: ManyNodesUnserving
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: Many online nodes leave reads unserved.
              runbook: docs/runbooks.md#manynodesunserving

  - name: MassVerdict follows the control leader, after its delay
    interval: 1m
    input_series:
      - {series: 'nimbara_audit_mass_verdict{instance="a"}', values: 0+0x20}
      - {series: 'nimbara_audit_mass_verdict{instance="b"}', values: 0 1+0x19}
    alert_rule_test:
      - {eval_time: 1m, alertname: MassVerdict, exp_alerts: []}
      - eval_time: 3m
        alertname: MassVerdict
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: Many nodes were suspended or disqualified in the last hour.
              runbook: docs/runbooks.md#massverdict

  - name: AuditCoverageLow follows the control leader, after its delay
    interval: 1m
    input_series:
      - {series: 'nimbara_audit_coverage_low{instance="a"}', values: 0+0x20}
      - {series: 'nimbara_audit_coverage_low{instance="b"}', values: 0 1+0x19}
    alert_rule_test:
      - {eval_time: 15m, alertname: AuditCoverageLow, exp_alerts: []}
      - eval_time: 17m
        alertname: AuditCoverageLow
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: Audits do not reach every node that holds pieces.
              runbook: docs/runbooks.md#auditcoveragelow

  - name: a cluster in which no coordinator is scraped raises an alert
    interval: 1m
    input_series:
      - {series: 'up{job="nimbara-coordinator",instance="a"}', values: 0+0x15}
    alert_rule_test:
      - eval_time: 12m
        alertname: ShardReportMissing
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: Only 0 shards report their health.
              runbook: docs/runbooks.md#shardreportmissing

  - name: segments are at risk although the control leader is not scraped
    interval: 1m
    input_series:
      - {series: 'nimbara_repair_urgent_threshold{instance="a"}', values: 41 stale}
      - {series: 'nimbara_shard_minimum_health{instance="b",shard="0"}', values: 33+0x15}
    alert_rule_test:
      - eval_time: 12m
        alertname: SegmentsAtRisk
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: The lowest segment health is 33, and a segment needs 29 pieces.
              runbook: docs/runbooks.md#segmentsatrisk

  - name: an old restore point raises an alert only while the backup is continuous
    interval: 1m
    input_series:
      - {series: 'nimbara_backup_age_seconds{instance="a"}', values: 120+0x10}
      - {series: 'nimbara_backup_continuous{instance="a"}', values: 0+0x4 1+0x5}
    alert_rule_test:
      - eval_time: 4m
        alertname: BackupBehind
        exp_alerts: []
      - eval_time: 9m
        alertname: BackupBehind
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: The last restore point of the continuous backup is 2m 0s old.
              runbook: docs/runbooks.md#backupbehind

  - name: a backup beyond half of the trash retention raises an alert
    interval: 1m
    input_series:
      - {series: 'nimbara_backup_age_seconds{instance="a"}', values: 345600+0x70}
      - {series: 'nimbara_gc_trash_retention_seconds{instance="a"}', values: 604800+0x70}
    alert_rule_test:
      - eval_time: 65m
        alertname: BackupOverdue
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: The metadata has had no backup for 4d 0h 0m 0s.
              runbook: docs/runbooks.md#backupoverdue

  - name: coordinators without a zone raise an alert, and one coordinator's partial view does not
    interval: 1m
    input_series:
      - {series: 'nimbara_raft_zone_dependent_groups{instance="a"}', values: 129+0x20}
      - {series: 'nimbara_raft_zone_dependent_groups{instance="a",zone="north"}', values: 5+0x20}
      - {series: 'nimbara_raft_zone_dependent_groups{instance="b",zone="north"}', values: 0+0x20}
    alert_rule_test:
      - eval_time: 18m
        alertname: ZoneLossNotSurvived
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: 129 Raft groups would have no quorum without the coordinators that have no zone.
              runbook: docs/runbooks.md#zonelossnotsurvived

  - name: unreachable nodes raise an alert from 1% of the members on
    interval: 1m
    input_series:
      - {series: 'nimbara_nodes{region="a",state="online"}', values: 200+0x20}
      - {series: 'nimbara_nodes{region="a",state="exited"}', values: 200+0x20}
      - {series: nimbara_nodes_unreachable, values: 1+0x9 2+0x10}
    alert_rule_test:
      - {eval_time: 9m, alertname: NodesUnreachable}
      - eval_time: 18m
        alertname: NodesUnreachable
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: 2 nodes sent heartbeats but accept no connection.
              runbook: docs/runbooks.md#nodesunreachable

  - name: a coordinator with an outdated replica does not suppress the webhook alert
    interval: 1m
    input_series:
      - {series: 'nimbara_webhook_pending_events{instance="a"}', values: 5+0x40}
      - {series: 'nimbara_webhook_pending_events{instance="b"}', values: 0+0x40}
    alert_rule_test:
      - eval_time: 35m
        alertname: WebhookFailing
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: 5 node events wait for the webhook.
              runbook: docs/runbooks.md#webhookfailing

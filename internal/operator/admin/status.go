package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/adminpb"
	"github.com/nimbara/nimbara/proto/auditpb"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/eventpb"
	"github.com/nimbara/nimbara/proto/repairpb"
	"github.com/nimbara/nimbara/proto/replicationpb"
	"github.com/nimbara/nimbara/proto/restorepb"
	"github.com/nimbara/nimbara/proto/securitypb"
)

const (
	// statusTimeout is the time after which GetStatus reports a part as unavailable. It
	// covers an election and the first scan of a small shard.
	statusTimeout = 15 * time.Second
	// statusQuorumTimeout replaces it while most coordinators are unreachable. It covers the
	// start of their processes.
	statusQuorumTimeout = 4 * time.Second
)

// Status summarizes a cluster. A part that could not be read completely is nil, which
// is null in JSON, and an alert gives the cause.
type Status struct {
	Segments     *SegmentStatus       `json:"segments"`
	Nodes        map[fleet.State]int  `json:"nodes"`
	Repair       *RepairStatus        `json:"repair"`
	Coordinators []router.Coordinator `json:"coordinators"`
	Zones        *ZoneSummary         `json:"zones"`
	Workers      []WorkerStatus       `json:"workers"`
	// Alerts is ordered by severity, the critical ones first.
	Alerts []Alert `json:"alerts"`
	// OfflineNodes includes the offline nodes that Nodes counts as exiting or suspended.
	OfflineNodes *int            `json:"offline_nodes"`
	Capacity     *CapacityStatus `json:"capacity"`
	// UnreportedNodes count as healthy, but have sent no heartbeat to the present control leader. While there
	// are any, Segments may overstate the health.
	UnreportedNodes int `json:"unreported_nodes"`
	// Objects is also nil, without an alert, until a large shard has completed its first count.
	Objects *uint64 `json:"objects"`
	// Backup is also nil, without an alert, until the cluster has feature.Version4.
	Backup *BackupStatus `json:"backup"`
}

// SegmentStatus sums the last scan of every shard, and the later repairs of the segments that it found injured.
type SegmentStatus struct {
	Total          uint64 `json:"total"`
	BelowThreshold uint64 `json:"below_threshold"`
	Unrecoverable  uint64 `json:"unrecoverable"`
	Inconsistent   uint64 `json:"inconsistent"`
	// BelowTwoRegionGuarantee counts the segments that keep fewer than
	// placement.GuaranteedPieceCount healthy pieces without some two regions.
	BelowTwoRegionGuarantee uint64 `json:"below_two_region_guarantee"`
	// MinHealth is ids.TotalPieces if there are no segments.
	MinHealth int `json:"min_health"`
	// HealthHistogram has segment counts indexed by health, 0 to ids.TotalPieces.
	HealthHistogram []uint64 `json:"health_histogram"`
	// ScanAgeSeconds is the age of the oldest scan.
	ScanAgeSeconds float64 `json:"scan_age_seconds"`
	// StoredBytes is the size of the customers' data before erasure coding.
	StoredBytes uint64 `json:"stored_bytes"`
}

// RepairStatus sums the repair queues. Its last three fields are totals since the
// cluster was created.
type RepairStatus struct {
	Queued      uint64 `json:"queued"`
	QueuedBytes uint64 `json:"queued_bytes"`
	// InjuredBytes estimates the traffic that the queued segments below repair.threshold need.
	InjuredBytes uint64 `json:"injured_bytes"`
	// InjuredAgeSeconds is the mean age of the shards' parts of InjuredBytes, weighted by their bytes.
	InjuredAgeSeconds float64 `json:"-"`
	// BandwidthLimit is the limit in force in bytes per second, or 0 if there is none or the settings are unknown.
	BandwidthLimit int64 `json:"bandwidth_limit"`
	// IsEmergency holds while that is repair.emergency_bandwidth_limit.
	IsEmergency bool `json:"emergency"`
	// MinSecondsToSafe is InjuredBytes at BandwidthLimit, or nil without a limit.
	MinSecondsToSafe *float64 `json:"min_seconds_to_safe"`
	// Waiting divides the segments below repair.threshold by cause.
	Waiting []WaitingSegments `json:"waiting"`
	// Bottleneck is the label of the repairpb.Bottleneck that most busy workers report.
	Bottleneck string `json:"bottleneck"`
	// Deferred segments need work that is not possible now, and are not part of Queued.
	Deferred         uint64 `json:"deferred"`
	SegmentsRepaired uint64 `json:"segments_repaired"`
	BytesRead        uint64 `json:"bytes_read"`
	BytesWritten     uint64 `json:"bytes_written"`
}

// statusSources holds the answers that a Status is composed of.
type statusSources struct {
	topology       router.Topology
	nodes          *adminpb.ListNodesResponse
	nodesErr       error
	reports        []*repairpb.ShardReport
	reportsErr     error
	audit          *auditpb.AuditStatus
	auditErr       error
	gateways       *controlpb.GatewayList
	workers        *repairpb.ListWorkersResponse
	objectCount    *uint64
	delivery       *eventpb.WebhookStatus
	reconciliation *restorepb.Progress
	accessLock     *securitypb.AccessLock
	// settings is nil if they could not be read.
	settings *settings.Values

	coordinators []*replicationpb.ReplicationStatus
}

// GetStatus fails only if no coordinator answers. Check IsComplete before reading
// Segments or Repair.
func (client *Client) GetStatus(ctx context.Context) (Status, error) {
	sources, err := client.fetchStatusSources(ctx, maxReportAge, statusQuorumTimeout)
	if err != nil {
		return Status{}, err
	}
	return composeStatus(sources), nil
}

func (client *Client) fetchStatusSources(
	ctx context.Context, maxAge, quorumTimeout time.Duration,
) (statusSources, error) {
	leaderContext, cancelLeaderCalls := context.WithTimeout(ctx, statusTimeout)
	defer cancelLeaderCalls()
	var sources statusSources
	done := make(chan struct{})
	go func() {
		defer close(done)
		sources = client.fetchLeaderSources(leaderContext, maxAge)
	}()
	topology, err := client.watchTopology(leaderContext, done, quorumTimeout)
	cancelLeaderCalls()
	<-done
	if err != nil {
		return statusSources{}, fmt.Errorf("get status: %w", err)
	}
	sources.topology = topology
	sources.coordinators = client.fetchReachableStatuses(ctx, topology)
	if !hasQuorum(topology) {
		// The errors of the canceled calls do not name the cause.
		for _, callErr := range []*error{&sources.nodesErr, &sources.reportsErr, &sources.auditErr} {
			if *callErr != nil {
				*callErr = errors.New("the coordinators have no quorum")
			}
		}
	}
	return sources, nil
}

// fetchLeaderSources returns the parts that the leaders of the groups provide.
func (client *Client) fetchLeaderSources(ctx context.Context, maxAge time.Duration) (sources statusSources) {
	var calls sync.WaitGroup
	calls.Go(func() { sources.nodes, sources.nodesErr = client.fetchNodes(ctx) })
	calls.Go(func() { sources.reports, sources.reportsErr = client.fetchReports(ctx, maxAge, false) })
	calls.Go(func() {
		sources.audit, sources.auditErr = callControl(
			ctx,
			client,
			auditpb.NewAuditAdminClient,
			auditpb.AuditAdminClient.GetAuditStatus,
			&auditpb.GetAuditStatusRequest{},
		)
	})
	calls.Go(func() {
		if values, err := client.fetchSettings(ctx); err == nil {
			sources.settings = &values
		}
	})
	calls.Go(func() { sources.gateways = client.fetchGateways(ctx) })
	calls.Go(func() { sources.reconciliation = client.fetchReconciliation(ctx) })
	// The alert control_unavailable covers a failure of this call.
	calls.Go(func() { sources.accessLock, _ = client.FetchAccessLock(ctx) })
	calls.Go(func() { sources.delivery = client.fetchDelivery(ctx) })
	calls.Go(func() { sources.workers = client.fetchWorkers(ctx) })
	calls.Wait()
	if sources.reportsErr == nil {
		sources.objectCount = client.fetchObjectCount(ctx)
	}
	return sources
}

// IsComplete reports whether Segments, Nodes and Repair are all present.
func (status *Status) IsComplete() bool { return status.Segments != nil && status.Nodes != nil }

func composeStatus(sources statusSources) Status {
	status := Status{Coordinators: sources.topology.Coordinators, Alerts: []Alert{}, Objects: sources.objectCount}
	status.addQuorumAlerts(sources.topology)
	if sources.reportsErr != nil || len(sources.reports) == 0 || slices.Contains(sources.reports, nil) {
		status.addCriticalAlert("shard_report_missing",
			"segment health is unknown, because not every shard has reported: %v", sources.reportsErr)
	} else {
		status.addReports(sources.reports)
		status.Repair.Waiting = sources.listWaitingSegments(status.Repair)
	}
	if sources.nodesErr != nil {
		status.addCriticalAlert("control_unavailable", "node states are unknown: %v", sources.nodesErr)
	} else {
		status.addNodes(sources.nodes)
		status.addNodeContactAlerts(sources.nodes, sources.reconciliation.GetIncarnation())
		if sources.settings != nil {
			status.addReadinessAlerts(sources.nodes, *sources.settings)
		}
	}
	if sources.auditErr != nil {
		status.addAlert("audit_status_missing", "the state of audits is unknown: %v", sources.auditErr)
	}
	for _, message := range sources.audit.GetAlerts() {
		status.addAlert("audit", "%s", message)
	}
	if sources.settings != nil {
		status.addPauseAlerts(*sources.settings)
		if status.Repair != nil {
			status.addBandwidthLimit(*sources.settings, sources.workers.GetIsEmergency())
		}
	}
	status.addCoordinatorAlerts(sources.coordinators)
	status.addZones(summarizeZones(sources.coordinators))
	status.addAccessLockAlert(sources.accessLock)
	status.addReconciliationAlert(sources.reconciliation, sources.nodes)
	status.addBackup(sources)
	status.addGatewayAlerts(sources.gateways)
	status.addWorkers(sources.workers.GetWorkers())
	status.addWebhookAlert(sources.delivery)
	status.sortAlerts()
	return status
}

func (status *Status) addReports(reports []*repairpb.ShardReport) {
	segments := &SegmentStatus{MinHealth: ids.TotalPieces, HealthHistogram: make([]uint64, ids.TotalPieces+1)}
	repair := &RepairStatus{}
	injuredByteSeconds := 0.0
	for _, report := range reports {
		segments.Total += report.SegmentCount
		segments.StoredBytes += report.StoredBytes
		repair.InjuredBytes += report.InjuredBytes
		if !report.AreInjuriesCurrent {
			injuredByteSeconds += float64(report.InjuredBytes) * float64(report.ScanAgeMs) / 1000
		}
		segments.BelowThreshold += report.BelowThreshold
		segments.BelowTwoRegionGuarantee += report.BelowTwoRegionGuarantee
		segments.Unrecoverable += report.Unrecoverable
		segments.Inconsistent += report.Inconsistent
		segments.ScanAgeSeconds = max(segments.ScanAgeSeconds, float64(report.ScanAgeMs)/1000)
		for health, count := range report.HealthHistogram {
			if count > 0 {
				segments.HealthHistogram[min(health, ids.TotalPieces)] += count
				segments.MinHealth = min(segments.MinHealth, health)
			}
		}
		repair.Queued += report.Repair.GetQueued()
		repair.QueuedBytes += report.Repair.GetQueuedBytes()
		repair.Deferred += report.Repair.GetDeferred()
		repair.SegmentsRepaired += report.Repair.GetSegmentsRepaired()
		repair.BytesRead += report.Repair.GetBytesRead()
		repair.BytesWritten += report.Repair.GetBytesWritten()
	}
	repair.InjuredAgeSeconds = injuredByteSeconds / float64(max(repair.InjuredBytes, 1))
	status.Segments = segments
	status.Repair = repair
	if segments.Unrecoverable > 0 {
		status.addCriticalAlert("segments_unrecoverable",
			"%d segments have fewer than %d retrievable pieces", segments.Unrecoverable, ids.RequiredPieces)
	}
	if segments.MinHealth < ids.MinimumCommitPieces {
		status.addCriticalAlert("segments_at_risk",
			"the lowest segment health is %d, expected at least %d", segments.MinHealth, ids.MinimumCommitPieces)
	}
	if segments.Inconsistent > 0 {
		status.addAlert("segments_inconsistent",
			"%d segments seem inconsistently coded, because their uploader or a worker is faulty", segments.Inconsistent)
	}
	if repair.Deferred > 0 {
		status.addAlert("repair_deferred",
			"%d segments cannot be repaired now, for lack of sources or of eligible nodes", repair.Deferred)
	}
}

func (status *Status) addNodes(response *adminpb.ListNodesResponse) {
	status.Nodes = map[fleet.State]int{}
	for _, state := range fleet.States {
		status.Nodes[state] = 0
	}
	duplicateCount := 0
	for _, node := range response.Nodes {
		status.Nodes[fleet.Facts(node.Record.GetFacts()).Summarize()]++
		if node.DuplicateInstance {
			duplicateCount++
		}
	}
	members := convertMembers(response)
	status.OfflineNodes = new(len(listActiveWith(members, fleet.Offline)))
	status.UnreportedNodes = countUnreportedNodes(members)
	status.Capacity = sumCapacity(response.Nodes)
	status.addOutageAlerts(members)
	if duplicateCount > 0 {
		status.addAlert("duplicate_nodes", "%d node identities each run in two processes", duplicateCount)
	}
}

func countUnreportedNodes(members []Member) (count int) {
	for _, member := range members {
		if member.IsUnreported() && member.Facts.IsHealthy() {
			count++
		}
	}
	return count
}

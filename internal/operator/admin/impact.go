package admin

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/model/bandwidth"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/operator/verify"
	"github.com/nimbara/nimbara/internal/rpc/assumedview"
	"github.com/nimbara/nimbara/proto/shardpb"
)

const (
	// concurrentShardCount limits the cores that a scan takes from the coordinators.
	concurrentShardCount = 4
	// massInjuryPercent of the segments may become injured, or need a repair, without confirmation.
	massInjuryPercent = 1
)

// Impact is the effect of a Change, computed from the metadata.
type Impact struct {
	NodeCount int `json:"nodes"`
	// ActiveNodeCount counts all nodes that are neither disqualified nor exited.
	ActiveNodeCount int `json:"active_nodes"`
	// Segments and Repair are nil if they could not be computed.
	Segments *SegmentImpact `json:"segments"`
	Repair   *RepairImpact  `json:"repair"`
	// Hazards are the reasons for which the change needs confirmation.
	Hazards []string `json:"hazards,omitempty"`
}

// SegmentImpact counts the segments that a Change makes worse.
type SegmentImpact struct {
	Total uint64 `json:"total"`
	// Affected segments have a piece on a changed node, or lose health. Queued ones newly need a repair, Injured
	// ones are newly below repair.threshold, and Endangered ones lose health and end below ids.MinimumCommitPieces.
	Affected   uint64 `json:"affected"`
	Queued     uint64 `json:"queued"`
	Injured    uint64 `json:"injured"`
	Endangered uint64 `json:"endangered"`
	Lost       uint64 `json:"lost"`
	// MinHealth is that of all segments after the change.
	MinHealth uint32 `json:"min_health"`
}

// RepairImpact is all the work that is due after a Change, including the present backlog.
type RepairImpact struct {
	ReadBytes    uint64 `json:"read_bytes"`
	WrittenBytes uint64 `json:"written_bytes"`
	// InjuredBytes is the traffic until no repairable segment is below repair.threshold.
	InjuredBytes uint64 `json:"injured_bytes"`
	// BandwidthLimit is in bytes per second. Without one, the two durations are nil.
	BandwidthLimit int64 `json:"bandwidth_limit"`
	// EmergencyLimit is 0 unless it would apply: to InjuredBytes with HasLargeBacklog, and otherwise only while a
	// segment is urgent, which the durations omit.
	EmergencyLimit  int64    `json:"emergency_bandwidth_limit"`
	HasLargeBacklog bool     `json:"has_large_backlog"`
	DurationSeconds *float64 `json:"duration_seconds"`
	SecondsToSafe   *float64 `json:"seconds_to_safe"`
	// UsableBytes is the free space of the nodes that remain healthy.
	UsableBytes            uint64 `json:"usable_bytes"`
	SegmentsWithoutTargets uint64 `json:"segments_without_targets"`
	HasRoom                bool   `json:"has_room"`
}

// IsHarmless reports whether change has no hazard whatever the segments are. Otherwise only AssessChange can tell:
// the shards' last scans lack the latest uploads, outages and commands.
func (change *Change) IsHarmless() (bool, error) {
	canInjureSegments, err := change.canInjureSegments()
	return err == nil && !canInjureSegments && len(change.hazards) == 0, err
}

func (change *Change) canInjureSegments() (bool, error) {
	assumedView, err := assumedview.ApplyAssumption(change.fleet.view, change.assumption)
	if err != nil {
		return false, err
	}
	before := placement.NewGoals(change.fleet.view)
	after := placement.NewGoals(assumedView)
	lowersCaps := after.Caps.Region < before.Caps.Region || after.Caps.Owner < before.Caps.Owner ||
		after.HealthCaps.Region < before.HealthCaps.Region || after.HealthCaps.Owner < before.HealthCaps.Owner
	raisesThreshold := slices.ContainsFunc(
		[]settings.Setting[int]{settings.RepairThreshold, settings.RepairBackgroundThreshold},
		func(threshold settings.Setting[int]) bool {
			return threshold.Get(assumedView.Settings) > threshold.Get(change.fleet.view.Settings)
		})
	return len(change.assumption.Nodes) > 0 || raisesThreshold || lowersCaps || (after.DistinctSubnets && !before.DistinctSubnets), nil
}

func (change *Change) listSegmentHazards(segments *SegmentImpact) (hazards []string) {
	if segments.Lost > 0 {
		hazards = append(hazards, fmt.Sprintf("%d segments would become unreadable", segments.Lost))
	}
	if segments.Endangered > 0 {
		hazards = append(hazards,
			fmt.Sprintf("%d segments would fall to a health below %d", segments.Endangered, ids.MinimumCommitPieces))
	}
	if 100*segments.Injured > massInjuryPercent*segments.Total {
		hazards = append(hazards, fmt.Sprintf("over %d%% of the segments would be injured", massInjuryPercent))
	} else if 100*segments.Queued > massInjuryPercent*segments.Total && len(change.Members) != 1 {
		// One node is exempt, because in a small cluster it holds a piece of most segments.
		hazards = append(hazards, fmt.Sprintf("%d segments would need a repair", segments.Queued))
	}
	return hazards
}

// GetNodeImpact returns the part of the change's Impact that needs no scan.
func (change *Change) GetNodeImpact() Impact {
	return Impact{
		NodeCount:       len(change.Members),
		ActiveNodeCount: change.fleet.countActiveNodes(),
		Hazards:         slices.Clone(change.hazards),
	}
}

// AssessChange scans every segment. With an error it returns the result of GetNodeImpact.
func (client *Client) AssessChange(ctx context.Context, change *Change) (Impact, error) {
	impact := change.GetNodeImpact()
	assumedView, err := assumedview.ApplyAssumption(change.fleet.view, change.assumption)
	if err != nil {
		return impact, err
	}
	segments := &SegmentImpact{MinHealth: ids.TotalPieces}
	repair := &RepairImpact{UsableBytes: uint64(ranking.MeasureSpace(assumedView).UsableBytes)}
	pending, err := change.getPendingAssumption()
	if err != nil {
		return impact, err
	}
	newRequest := func(shard uint32, cursor []byte) *shardpb.AssessImpactRequest {
		return &shardpb.AssessImpactRequest{
			Shard: shard, Cursor: cursor, Assumption: change.assumption, PendingAssumption: pending,
		}
	}
	addPage := func(page *shardpb.AssessImpactResponse) {
		segments.Total += page.Total
		segments.Affected += page.Affected
		segments.Queued += page.Queued
		segments.Injured += page.Injured
		segments.Endangered += page.Endangered
		segments.Lost += page.Lost
		segments.MinHealth = min(segments.MinHealth, page.MinHealth)
		repair.ReadBytes += page.ReadBytes
		repair.WrittenBytes += page.WrittenBytes
		repair.InjuredBytes += page.InjuredBytes
		repair.SegmentsWithoutTargets += page.WithoutTargets
	}
	if err := scanShards(ctx, client, shardpb.InspectionClient.AssessImpact, newRequest, addPage); err != nil {
		return impact, err
	}
	repair.HasRoom = repair.WrittenBytes <= repair.UsableBytes && repair.SegmentsWithoutTargets == 0
	repair.estimateDurations(assumedView.Settings, int(segments.MinHealth))
	impact.Segments = segments
	impact.Repair = repair
	impact.Hazards = append(impact.Hazards, change.listSegmentHazards(segments)...)
	return impact, nil
}

// estimateDurations requires the byte counts. minHealth is that of all segments.
func (repair *RepairImpact) estimateDurations(values settings.Values, minHealth int) {
	repair.BandwidthLimit = bandwidth.GetLimit(values, false)
	if repair.BandwidthLimit == 0 {
		return
	}
	demand := bandwidth.Demand{InjuredBytes: int64(repair.InjuredBytes)}
	if minHealth < settings.RepairUrgentThreshold.Get(values) {
		demand.UrgentSegmentCount = 1
	}
	var emergency bandwidth.Emergency
	emergency.ApplyDemand(demand, values)
	if emergency.IsActive() {
		repair.EmergencyLimit = bandwidth.GetLimit(values, true)
	}
	repair.HasLargeBacklog = emergency.HasLargeBacklog
	otherBytes := max(0, float64(repair.ReadBytes+repair.WrittenBytes)-float64(repair.InjuredBytes))
	repair.SecondsToSafe = new(float64(repair.InjuredBytes) / float64(bandwidth.GetLimit(values, emergency.HasLargeBacklog)))
	repair.DurationSeconds = new(*repair.SecondsToSafe + otherBytes/float64(repair.BandwidthLimit))
}

// scanShards passes every page of a paged Inspection method to addPage, one page at a time.
func scanShards[Request any, Page interface{ GetNextCursor() []byte }](ctx context.Context, client *Client,
	method func(shardpb.InspectionClient, context.Context, Request, ...grpc.CallOption) (Page, error),
	newRequest func(shard uint32, cursor []byte) Request, addPage func(Page),
) error {
	var pageMutex sync.Mutex
	return client.visitShards(ctx, concurrentShardCount, func(ctx context.Context, shard ids.ShardID) error {
		var cursor []byte
		for {
			page, err := verify.CallInspection(
				ctx, client.router, shard.Group(), method, newRequest(uint32(shard), cursor),
			)
			if err != nil {
				return fmt.Errorf("scan shard %d: %w", shard, err)
			}
			pageMutex.Lock()
			addPage(page)
			pageMutex.Unlock()
			cursor = page.GetNextCursor()
			if len(cursor) == 0 {
				return nil
			}
		}
	})
}

// visitShards calls visit for each shard, until one fails. A negative concurrency is unlimited.
func (client *Client) visitShards(
	ctx context.Context, concurrency int, visit func(context.Context, ids.ShardID) error,
) error {
	shardCount, err := client.router.GetShardCount(ctx)
	if err != nil {
		return err
	}
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(concurrency)
	for shard := range ids.ShardID(shardCount) {
		calls.Go(func() error { return visit(ctx, shard) })
	}
	return calls.Wait()
}

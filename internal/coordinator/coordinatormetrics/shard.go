package coordinatormetrics

import (
	"context"
	"strconv"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/repairpb"
)

var (
	segmentCount     = describeMetric("nimbara_shard_segments", "Segments in the last scan.", "shard")
	segmentsByHealth = describeMetric("nimbara_shard_segments_by_health",
		"Segments by number of healthy pieces. Counts of 0 are omitted.", "shard", "health")
	minimumHealth = describeMetric("nimbara_shard_minimum_health",
		"Lowest health of a segment, or 80 without segments.", "shard")
	belowThreshold = describeMetric("nimbara_shard_segments_below_threshold",
		"Segments whose health is below repair.threshold.", "shard")
	unrecoverable = describeMetric("nimbara_shard_segments_unrecoverable",
		"Segments with fewer than 29 retrievable pieces.", "shard")
	inconsistent = describeMetric("nimbara_shard_segments_inconsistent",
		"Segments that a worker has found inconsistently coded, and no repair has rebuilt since.", "shard")
	scanAge      = describeMetric("nimbara_shard_scan_age_seconds", "Time since the last complete scan started.", "shard")
	repairQueued = describeMetric("nimbara_shard_repair_queued_segments",
		"Segments that wait for a worker or are leased to one.", "shard")
	repairBacklog = describeMetric("nimbara_shard_repair_queued_bytes",
		"Estimated traffic for the segments that wait for a worker.", "shard")
	repairDeferred = describeMetric("nimbara_shard_repair_deferred_segments",
		"Segments that need work that is not possible now.", "shard")
	repairedSegments = describeMetric("nimbara_shard_repaired_segments_total",
		"Segments repaired since the cluster was created.", "shard")
	repairBytes = describeMetric("nimbara_shard_repair_bytes_total",
		"Traffic of repair and exits since the cluster was created.", "shard", "direction")
	exitRemaining = describeMetric("nimbara_shard_exit_remaining_pieces",
		"Pieces that exiting nodes still hold.", "shard")
	exitBlocked = describeMetric("nimbara_shard_exit_blocked_pieces",
		"Pieces of exiting nodes that cannot be moved now.", "shard")

	belowGuarantee = describeMetric("nimbara_shard_segments_below_two_region_guarantee",
		"Segments with fewer than 31 healthy pieces outside some two regions.", "shard")
)

func (collector *Collector) collectShard(ctx context.Context, output sink, shardID ids.ShardID) {
	report, err := collector.GetShardReport(ctx, &repairpb.GetShardReportRequest{Shard: uint32(shardID)})
	if err != nil {
		return
	}
	shard := strconv.Itoa(int(shardID))
	lowestHealth := ids.TotalPieces
	for health, count := range report.HealthHistogram {
		if count > 0 {
			output.addGauge(segmentsByHealth, float64(count), shard, strconv.Itoa(health))
			lowestHealth = min(lowestHealth, health)
		}
	}
	output.addGauge(segmentCount, float64(report.SegmentCount), shard)
	output.addGauge(minimumHealth, float64(lowestHealth), shard)
	output.addGauge(belowThreshold, float64(report.BelowThreshold), shard)
	output.addGauge(belowGuarantee, float64(report.BelowTwoRegionGuarantee), shard)
	output.addGauge(unrecoverable, float64(report.Unrecoverable), shard)
	output.addGauge(inconsistent, float64(report.Inconsistent), shard)
	output.addGauge(scanAge, float64(report.ScanAgeMs)/1000, shard)

	repair := report.GetRepair()
	output.addGauge(repairQueued, float64(repair.GetQueued()), shard)
	output.addGauge(repairBacklog, float64(repair.GetQueuedBytes()), shard)
	output.addGauge(repairDeferred, float64(repair.GetDeferred()), shard)
	output.addCounter(repairedSegments, repair.GetSegmentsRepaired(), shard)
	output.addCounter(repairBytes, repair.GetBytesRead(), shard, "read")
	output.addCounter(repairBytes, repair.GetBytesWritten(), shard, "written")

	var remainingCount, blockedCount uint64
	for _, exit := range report.Exits {
		remainingCount += exit.RemainingPieces
		blockedCount += exit.BlockedPieces
	}
	output.addGauge(exitRemaining, float64(remainingCount), shard)
	output.addGauge(exitBlocked, float64(blockedCount), shard)
}

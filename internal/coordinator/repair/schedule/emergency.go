package schedule

import (
	"time"

	"github.com/nimbara/nimbara/internal/model/bandwidth"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
)

// emergencyTracker applies bandwidth.Emergency to the reports of the shards. It is not safe for concurrent use.
type emergencyTracker struct {
	emergency bandwidth.Emergency
	reports   map[ids.ShardID]demandReport
	// nextOrdinaryBatchAt is when an emergency next permits a batch whose segments are not injured.
	nextOrdinaryBatchAt time.Time
}

type demandReport struct {
	demand     bandwidth.Demand
	reportedAt time.Time
}

// updateEmergency reports whether repair.emergency_bandwidth_limit applies at now.
func (tracker *emergencyTracker) updateEmergency(values settings.Values, now time.Time) bool {
	var sum bandwidth.Demand
	for shard, report := range tracker.reports {
		if report.demand.InjuredBytes == 0 || now.Sub(report.reportedAt) > ReportLifetime {
			delete(tracker.reports, shard)
			continue
		}
		sum.UrgentSegmentCount += report.demand.UrgentSegmentCount
		sum.InjuredBytes += report.demand.InjuredBytes
	}
	tracker.emergency.ApplyDemand(sum, values)
	return tracker.emergency.IsActive()
}

// restrictBounds and recordBatch keep all other work at repair.bandwidth_limit, on average, during an emergency.
func (tracker *emergencyTracker) restrictBounds(bounds RankBounds, now time.Time) RankBounds {
	if tracker.emergency.IsActive() && now.Before(tracker.nextOrdinaryBatchAt) {
		bounds.BackgroundEnd = bounds.NormalEnd
		bounds.SkipsMoves = true
		bounds.SkipsSalvage = true
	}
	return bounds
}

func (tracker *emergencyTracker) recordBatch(assignments []Assignment, values settings.Values, now time.Time) {
	if !tracker.emergency.IsActive() {
		return
	}
	var byteCount int64
	for _, assignment := range assignments {
		if assignment.MaxRank >= NewRankBounds(values).NormalEnd {
			byteCount += assignment.Load.ByteCount
		}
	}
	if byteCount > 0 {
		seconds := float64(byteCount) / float64(bandwidth.GetLimit(values, false))
		tracker.nextOrdinaryBatchAt = now.Add(time.Duration(seconds * float64(time.Second)))
	}
}

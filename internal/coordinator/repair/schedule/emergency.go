package schedule

import (
	"time"

	"github.com/nimbara/nimbara/internal/model/bandwidth"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
)

// BacklogLifetime is the time for which a large backlog outlasts the reports of it, so that a failover or a pause of
// the leader does not end the emergency.
const BacklogLifetime = time.Minute

// emergencyTracker applies bandwidth.Emergency to the reports of the shards. It is not safe for concurrent use.
type emergencyTracker struct {
	emergency bandwidth.Emergency
	reports   map[ids.ShardID]demandReport
	// hasBacklogEnded is set once this term has seen the end of a large backlog. The shards' memory is then outdated.
	hasBacklogEnded bool
	// nextOrdinaryBatchAt is when an emergency next permits a batch whose segments are not injured.
	nextOrdinaryBatchAt time.Time
}

type demandReport struct {
	demand     bandwidth.Demand
	reportedAt time.Time
}

// recordReport takes repairpb.ReportQueueRequest.HadLargeBacklog.
func (tracker *emergencyTracker) recordReport(shard ids.ShardID, report demandReport, hadLargeBacklog bool) {
	tracker.reports[shard] = report
	if hadLargeBacklog && report.demand.InjuredBytes > 0 && !tracker.hasBacklogEnded {
		tracker.emergency.HasLargeBacklog = true
	}
}

// updateEmergency reports whether repair.emergency_bandwidth_limit applies at now.
func (tracker *emergencyTracker) updateEmergency(values settings.Values, now time.Time) bool {
	var sum bandwidth.Demand
	for shard, report := range tracker.reports {
		age := now.Sub(report.reportedAt)
		if report.demand.InjuredBytes == 0 || age > BacklogLifetime {
			delete(tracker.reports, shard)
			continue
		}
		if age <= ReportLifetime {
			sum.UrgentSegmentCount += report.demand.UrgentSegmentCount
		}
		sum.InjuredBytes += report.demand.InjuredBytes
	}
	hadLargeBacklog := tracker.emergency.HasLargeBacklog
	tracker.emergency.ApplyDemand(sum, values)
	tracker.hasBacklogEnded = tracker.hasBacklogEnded || (hadLargeBacklog && !tracker.emergency.HasLargeBacklog)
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

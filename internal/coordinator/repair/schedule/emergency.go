package schedule

import (
	"time"

	"github.com/nimbara/nimbara/internal/model/bandwidth"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
)

const (
	// backlogLifetime is the time for which a large backlog outlasts the reports of it, so that a failover of a shard or a
	// pause of the leader does not end the emergency.
	backlogLifetime = time.Minute
	// inheritedBacklogLifetime covers the first scans after a restart of all coordinators.
	inheritedBacklogLifetime = 10 * time.Minute
)

// emergencyTracker applies bandwidth.Emergency to the reports of the shards. It is not safe for concurrent use.
type emergencyTracker struct {
	emergency bandwidth.Emergency
	reports   map[ids.ShardID]demandReport
	// Until inheritedUntil, injured segments continue the large backlog of the previous leader.
	inheritedUntil time.Time
	// nextOrdinaryBatchAt is when an emergency next permits a batch whose segments are not injured.
	nextOrdinaryBatchAt time.Time
}

type demandReport struct {
	demand     bandwidth.Demand
	reportedAt time.Time
}

// newEmergencyTracker takes the stored repairpb.SchedulerState.HasLargeBacklog.
func newEmergencyTracker(hadLargeBacklog bool, now time.Time) emergencyTracker {
	tracker := emergencyTracker{reports: map[ids.ShardID]demandReport{}}
	if hadLargeBacklog {
		tracker.inheritedUntil = now.Add(inheritedBacklogLifetime)
	}
	return tracker
}

// hasLargeBacklog returns the value to store for the next leader.
func (tracker *emergencyTracker) hasLargeBacklog(now time.Time) bool {
	return tracker.emergency.HasLargeBacklog || now.Before(tracker.inheritedUntil)
}

// updateEmergency reports whether repair.emergency_bandwidth_limit applies at now.
func (tracker *emergencyTracker) updateEmergency(values settings.Values, now time.Time) bool {
	var sum bandwidth.Demand
	for shard, report := range tracker.reports {
		age := now.Sub(report.reportedAt)
		if report.demand.InjuredBytes == 0 || age > backlogLifetime {
			delete(tracker.reports, shard)
			continue
		}
		if age <= ReportLifetime {
			sum.UrgentSegmentCount += report.demand.UrgentSegmentCount
		}
		sum.InjuredBytes += report.demand.InjuredBytes
	}
	if sum.InjuredBytes > 0 && now.Before(tracker.inheritedUntil) {
		tracker.emergency.HasLargeBacklog = true
		tracker.inheritedUntil = time.Time{}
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

package schedule

import (
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
)

// SetLeaseAges adds the highest lease age of each worker to the last histogram of shard.
func (planner *Planner) SetLeaseAges(shard ids.ShardID, leaseAges map[ranking.WorkerID]time.Duration) {
	planner.shards[shard].leaseAges = leaseAges
}

// PlanTakeover assigns limit to the shard with the highest lease age among the peers of worker, if that is at
// least minAge. The shard is not assigned again before its next report.
func (planner *Planner) PlanTakeover(
	limit ranking.Load, worker ranking.WorkerID, minAge time.Duration, now time.Time,
) (assignments []Assignment) {
	for index := range planner.shards {
		shard := &planner.shards[index]
		if now.Sub(shard.reportedAt) > ReportLifetime {
			continue
		}
		for holder, leaseAge := range shard.leaseAges {
			if holder != worker && leaseAge >= minAge {
				minAge = leaseAge
				assignments = []Assignment{{Shard: ids.ShardID(index), Load: limit}}
			}
		}
	}
	for _, assignment := range assignments {
		planner.shards[assignment.Shard].leaseAges = nil
	}
	return assignments
}

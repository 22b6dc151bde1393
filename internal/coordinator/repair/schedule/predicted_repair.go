package schedule

import (
	"time"

	"github.com/nimbara/nimbara/internal/model/ranking"
)

// maxPredictedPerOutage bounds the repairs that an outage moves to small batches, in which each costs the nodes up to
// seven times as much.
const maxPredictedPerOutage = 8 * ranking.MaxPredictedRepairs

// predictedRepairPlanner answers requests for urgent work with the cheap repairs that an outage in progress is about to
// make urgent. A worker with a full backlog asks for nothing else for seconds. The zero value is ready for use.
type predictedRepairPlanner struct {
	// plannedCount counts the segments since no region was failing.
	plannedCount int64
}

// planBatch follows a Planner.PlanBatch without an assignment. bounds is the result of NewRankBounds.
func (predicted *predictedRepairPlanner) planBatch(
	planner *Planner, limit ranking.Load, bounds RankBounds, hasFailingRegion bool, now time.Time,
) []Assignment {
	if !hasFailingRegion {
		predicted.plannedCount = 0
		return nil
	}
	rank := bounds.UrgentEnd
	waiting := planner.sumLoad(rank, min(rank+1, bounds.NormalEnd), now)
	limit.SegmentCount = min(limit.SegmentCount, ranking.MaxPredictedRepairs, maxPredictedPerOutage-predicted.plannedCount)
	if waiting.SegmentCount == 0 || limit.SegmentCount <= 0 || waiting.ByteCount/waiting.SegmentCount > ranking.MaxCheapRepairBytes {
		return nil
	}
	assignments, _ := planner.takeRanks(rank, rank, limit)
	for _, assignment := range assignments {
		predicted.plannedCount += assignment.Load.SegmentCount
	}
	return assignments
}

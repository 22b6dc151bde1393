package schedule

import (
	"time"

	"github.com/nimbara/nimbara/internal/model/ranking"
)

// backgroundSegmentInterval limits background repair to 500 segments a second in the cluster.
// That is 28 GB/s with segments of the mean size, so it binds only for small segments, whose
// repair would otherwise take the cores of nodes and coordinators from customers.
const backgroundSegmentInterval = 2 * time.Millisecond

// backgroundPacer spaces the batches of background repair. The zero value allows a batch.
type backgroundPacer struct {
	nextBatchAt time.Time
}

// planBatch is Planner.PlanBatch without the background work that is not due. If that work is
// withheld, delay is the time until it is due.
func (pacer *backgroundPacer) planBatch(
	planner *Planner, limit ranking.Load, bounds RankBounds, now time.Time,
) (assignments []Assignment, delay time.Duration) {
	if now.Before(pacer.nextBatchAt) {
		bounds.BackgroundEnd = min(bounds.BackgroundEnd, bounds.NormalEnd)
		return planner.PlanBatch(limit, bounds, now), pacer.nextBatchAt.Sub(now)
	}
	assignments = planner.PlanBatch(limit, bounds, now)
	var segmentCount int64
	for _, assignment := range assignments {
		if assignment.MaxRank >= bounds.NormalEnd && assignment.MaxRank < ranking.RankSalvage {
			segmentCount += assignment.Load.SegmentCount
		}
	}
	pacer.nextBatchAt = now.Add(time.Duration(segmentCount) * backgroundSegmentInterval)
	return assignments, 0
}

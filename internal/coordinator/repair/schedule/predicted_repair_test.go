package schedule

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/ranking"
)

func TestUrgentRequestsGetBoundedCheapRepairsOnlyDuringAnOutage(t *testing.T) {
	const waitingCount = 10 * maxPredictedPerOutage
	bounds := RankBounds{UrgentEnd: 41, NormalEnd: 52}
	now := time.Unix(1e9, 0)
	planner := NewPlanner(1)
	var predicted predictedRepairPlanner
	for index, step := range []struct {
		rank             ranking.Rank
		segmentBytes     int64
		hasFailingRegion bool
		expectedCount    int64
	}{
		{42, 1000, true, 0},
		{41, ranking.MaxCheapRepairBytes + 1, true, 0},
		{41, 1000, true, maxPredictedPerOutage},
		{41, 1000, true, 0},
		{41, 1000, false, 0},
		{41, 1000, true, maxPredictedPerOutage},
	} {
		var waiting ranking.Histogram
		waiting[step.rank] = ranking.Load{SegmentCount: waitingCount, ByteCount: waitingCount * step.segmentBytes}
		planner.SetHistogram(0, waiting, now)
		var plannedCount int64
		for range 100 {
			limit := ranking.Load{SegmentCount: 8192, ByteCount: 1 << 30}
			for _, assignment := range predicted.planBatch(planner, limit, bounds, step.hasFailingRegion, now) {
				if assignment.Load.SegmentCount > ranking.MaxPredictedRepairs {
					t.Fatalf("step %d has the assignment %+v, expected at most %d segments", index, assignment, ranking.MaxPredictedRepairs)
				}
				plannedCount += assignment.Load.SegmentCount
			}
		}
		if plannedCount != step.expectedCount {
			t.Errorf("step %d has planned %d segments, expected %d", index, plannedCount, step.expectedCount)
		}
	}
}

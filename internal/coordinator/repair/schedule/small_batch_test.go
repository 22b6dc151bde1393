package schedule

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/settings"
)

func TestSmallBatchesAreSpacedUnlessTheyAreUrgent(t *testing.T) {
	const urgentRank, normalRank = 35, 50
	limit := ranking.Load{SegmentCount: 8192, ByteCount: 1000}
	planner := NewPlanner(1)
	var pacer smallBatchPacer
	now := time.Unix(1e9, 0)
	for index, step := range []struct {
		elapsed                   time.Duration
		rank                      ranking.Rank
		waitingCount, leasedCount int64
	}{
		{0, normalRank, 1, 1},
		{smallBatchInterval / 2, normalRank, 10, 0},
		{0, urgentRank, 1, 1},
		{0, normalRank, 50, 50},
		{smallBatchInterval / 2, normalRank, 10, 10},
	} {
		now = now.Add(step.elapsed)
		var waiting ranking.Histogram
		waiting[step.rank] = ranking.Load{SegmentCount: step.waitingCount, ByteCount: 10 * step.waitingCount}
		planner.SetHistogram(0, waiting, now)
		bounds, _ := pacer.restrictBounds(planner, limit, NewRankBounds(settings.Values{}), now)
		var leasedCount int64
		for _, assignment := range planner.PlanBatch(limit, bounds, now) {
			leasedCount += assignment.Load.SegmentCount
		}
		if leasedCount != step.leasedCount {
			t.Errorf("step %d leased %d segments, expected %d", index, leasedCount, step.leasedCount)
		}
	}
}

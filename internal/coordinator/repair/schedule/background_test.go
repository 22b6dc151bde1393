package schedule

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/ranking"
)

func TestOnlyBackgroundRepairIsPaced(t *testing.T) {
	const requestCount, segmentsPerRequest = 1000, 1000
	for rank, expectedCount := range map[ranking.Rank]int64{51: requestCount * segmentsPerRequest, 52: 512} {
		var waiting ranking.Histogram
		waiting[rank] = ranking.Load{SegmentCount: 1e9, ByteCount: 1e9}
		planner := NewPlanner(1)
		planner.SetHistogram(0, waiting, origin)
		var pacer backgroundPacer
		var segmentCount int64
		limit := ranking.Load{SegmentCount: segmentsPerRequest, ByteCount: 1e9}
		for elapsed := time.Duration(0); elapsed < time.Second; elapsed += time.Second / requestCount {
			assignments, _ := pacer.planBatch(planner, limit, defaultBounds, origin.Add(elapsed))
			for _, assignment := range assignments {
				segmentCount += assignment.Load.SegmentCount
			}
		}
		if segmentCount != expectedCount {
			t.Errorf("%d segments of rank %d were planned in 1 s, expected %d", segmentCount, rank, expectedCount)
		}
	}
}

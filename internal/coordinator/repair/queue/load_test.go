package queue

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
)

func TestLoadOmitsLeasedSegmentsThatTheLastScanDidNotOffer(t *testing.T) {
	now := time.Unix(0, 0)
	repairQueue := New(10, now)
	injured := Item{ID: ids.SegmentID{1}, Rank: 45}
	repairQueue.Offer(injured)
	repairQueue.Offer(Item{ID: ids.SegmentID{2}, Rank: 45})
	repairQueue.Lease(1, Limit{MaxRank: 45, Load: ranking.Load{SegmentCount: 2}}, now)
	repairQueue.BeginScan()
	repairQueue.Offer(injured)
	countDuringScan := repairQueue.SumLoadBelow(52).SegmentCount
	repairQueue.CompleteScan()
	if count := repairQueue.SumLoadBelow(52).SegmentCount; countDuringScan != 2 || count != 1 {
		t.Errorf("SumLoadBelow counts %d segments during the scan and %d after it, expected 2 and 1", countDuringScan, count)
	}
}

package transfer_test

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

// countHolders reads a segment three times, like a download. It returns the nodes that served the last read, and
// those that it asked to read ahead.
func countHolders(t *testing.T, seekTime time.Duration, profiles ...nodeProfile) (usedCount, prefetchingCount int) {
	runWithFleet(t, ids.TotalPieces, profiles, func(t *testing.T, cluster *testFleet) {
		stored := cluster.storeSegment(segmentSize)
		scheduler := cluster.newScheduler(nil)
		timeReads(t, scheduler, foreground, stored.newReads(cluster.holders, ids.TotalPieces)[0])
		for range 3 {
			time.Sleep(time.Second)
			for _, node := range cluster.nodes {
				node.SeekTime.Store(int64(seekTime))
				node.GetCount.Store(0)
				node.ReadAheadGetCount.Store(0)
			}
			segment := &transfer.Segment{ID: stored.ID, Root: stored.Root, Geometry: stored.Geometry}
			reads := stored.newReads(cluster.holders, ids.RequiredPieces)
			for _, read := range reads {
				read.Segment = segment
				read.PlannedEnd = segment.Geometry.GetStripeCount()
			}
			timeReads(t, scheduler, foreground, reads...)
		}
		for _, node := range cluster.nodes {
			usedCount += int(min(node.GetCount.Load(), 1))
			prefetchingCount += int(min(node.ReadAheadGetCount.Load(), 1))
		}
	})
	return usedCount, prefetchingCount
}

func TestLongReadFromHardDisksKeepsItsHolders(t *testing.T) {
	usedCount, prefetchingCount := countHolders(t, 18*time.Millisecond, mediumProfile)
	checkAtMost(t, "the number of holders", usedCount, 34)
	if prefetchingCount != usedCount {
		t.Errorf("%d holders were asked to read ahead, expected all %d", prefetchingCount, usedCount)
	}
}

func TestLongReadSpreadsWhereSeeksCostNothing(t *testing.T) {
	if usedCount, _ := countHolders(t, 0, mediumProfile); usedCount < 70 {
		t.Errorf("a read without seek times used %d holders, expected at least 70", usedCount)
	}
	if usedCount, _ := countHolders(t, 18*time.Millisecond, slowProfile); usedCount < 70 {
		t.Errorf("a read over slow links used %d holders, expected at least 70", usedCount)
	}
}

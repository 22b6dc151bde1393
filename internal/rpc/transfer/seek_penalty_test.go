package transfer_test

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc/piecetest"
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
			timeReads(t, scheduler, foreground, stored.newPlannedReads(cluster.holders)...)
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

// Each call takes as long as on a link of 2 Mbit/s.
func TestSaturatedDisksAreNotTakenForSlowLinks(t *testing.T) {
	runWithFleet(t, ids.TotalPieces, []nodeProfile{mediumProfile}, func(t *testing.T, cluster *testFleet) {
		stored := cluster.storeSegment(segmentSize)
		scheduler := cluster.newScheduler(nil)
		for _, node := range cluster.nodes {
			node.SeekTime.Store(int64(500 * time.Millisecond))
		}
		// A node's first background responses are slow, until its pacer has found the link's rate.
		for range 6 {
			sampling := stored.newPlannedReads(cluster.holders)[0]
			sampling.RequiredCount = ids.TotalPieces
			timeReads(t, scheduler, background, sampling)
		}
		for _, node := range cluster.nodes {
			node.GetCount.Store(0)
		}
		timeReads(t, scheduler, background, stored.newPlannedReads(cluster.holders)...)
		usedCount := 0
		for _, node := range cluster.nodes {
			usedCount += int(min(node.GetCount.Load(), 1))
		}
		checkAtMost(t, "the number of holders", usedCount, 34)
	})
}

func TestLongReadSpreadsWhereSeeksCostNothing(t *testing.T) {
	if usedCount, _ := countHolders(t, 0, mediumProfile); usedCount < 70 {
		t.Errorf("a read without seek times used %d holders, expected at least 70", usedCount)
	}
	if usedCount, _ := countHolders(t, 18*time.Millisecond, slowProfile); usedCount < 70 {
		t.Errorf("a read over slow links used %d holders, expected at least 70", usedCount)
	}
}

// A trickling holder would take 18 s for its piece. A background read waits up to 2.5 s for it, and as long for a
// substitute that trickles too.
func TestPlannedHoldersThatBecomeWorseAreReplaced(t *testing.T) {
	faults := map[string]func(*testFleet, int){
		"frozen":    func(cluster *testFleet, index int) { cluster.setBehavior(index, 1, piecetest.Frozen) },
		"missing":   func(cluster *testFleet, index int) { cluster.setBehavior(index, 1, piecetest.Missing) },
		"trickling": func(cluster *testFleet, index int) { cluster.links[index].setRate(trickleBytesPerSecond) },
	}
	for faultName, injectFault := range faults {
		for name, test := range map[string]struct {
			config      transfer.SessionConfig
			maxDuration time.Duration
		}{"customer": {transfer.SessionConfig{IsCustomer: true}, time.Second}, "background": {background, 6 * time.Second}} {
			t.Run(faultName+"/"+name, func(t *testing.T) {
				runWithFleet(t, 60, []nodeProfile{fastProfile, mediumProfile}, func(t *testing.T, cluster *testFleet) {
					stored := cluster.storeSegment(segmentSize)
					scheduler := cluster.newScheduler(nil)
					for _, node := range cluster.nodes {
						node.SeekTime.Store(int64(18 * time.Millisecond))
					}
					timeReads(t, scheduler, foreground, stored.newReads(cluster.holders, len(cluster.holders))...)
					for index := range 4 {
						injectFault(cluster, 2*index)
					}
					for _, readName := range []string{"the first read", "the next read"} {
						checkAtMost(t, readName, timeReads(t, scheduler, test.config, stored.newPlannedReads(cluster.holders)...), test.maxDuration)
					}
				})
			})
		}
	}
}

// newPlannedReads returns the reads of one download.
func (stored *testSegment) newPlannedReads(holders []transfer.Holder) []*transfer.Read {
	segment := &transfer.Segment{ID: stored.ID, Root: stored.Root, Geometry: stored.Geometry}
	reads := stored.newReads(holders, ids.RequiredPieces)
	for _, read := range reads {
		read.Segment = segment
		read.PlannedEnd = segment.Geometry.GetStripeCount()
	}
	return reads
}

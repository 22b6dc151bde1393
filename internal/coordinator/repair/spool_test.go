package repair_test

import (
	"math"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/spillfile"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc/piecetest"
	"github.com/nimbara/nimbara/internal/worker/rebuild"
)

// listHealths verifies the pieces of every segment.
func (cluster *testCluster) listHealths() (healths []int) {
	cluster.t.Helper()
	for _, checked := range cluster.uploads {
		health, err := cluster.verifySegment(checked)
		testcheck.RequireNoError(cluster.t, err)
		healths = append(healths, health)
	}
	return healths
}

func (cluster *testCluster) checkLowestHealth(expected int) {
	cluster.t.Helper()
	if lowestHealth := slices.Min(cluster.listHealths()); lowestHealth < expected {
		cluster.t.Fatalf("the lowest health is %d, expected at least %d", lowestHealth, expected)
	}
}

// checkSegmentsWereReadOnce permits a tenth of duplicate reads.
func (cluster *testCluster) checkSegmentsWereReadOnce() {
	cluster.t.Helper()
	var minBytes uint64
	for _, added := range cluster.uploads {
		minBytes += ids.RequiredPieces * uint64(added.encoded.Layout.PieceLength)
	}
	sum, err := cluster.getTotals()
	testcheck.RequireNoError(cluster.t, err)
	if sum.bytesRead < minBytes || sum.bytesRead > minBytes*11/10 {
		cluster.t.Errorf("bytesRead is %d, expected about %d", sum.bytesRead, minBytes)
	}
}

func TestFrozenTargetsDelayNoPieceWithAFastTarget(t *testing.T) {
	if testing.Short() {
		t.Skip("it codes hundreds of megabytes")
	}
	const health, fastTargetCount = 30, 4
	const lastFastAlias = ids.MinimumCommitPieces + fastTargetCount
	for name, testCase := range map[string]struct{ segmentCount, segmentSize, frozenCount int }{
		// The index of the pending pieces has room for about 3,060 segments at this budget. The next test exceeds it.
		"small segments":    {2800, 7000, 1},
		"large segments":    {100, largeSize, 1},
		"23 frozen targets": {20, largeSize, 23},
		// A job reserves half of the budget, so it needs the memory that the first writes have borrowed.
		"borrowed memory": {6, 2 * largeSize, 27},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
				lastFrozenAlias := lastFastAlias + testCase.frozenCount
				cluster.workerMemoryBudget = 4 * largeSize
				cluster.addSegments(testCase.segmentCount, testCase.segmentSize, ids.MinimumCommitPieces)
				cluster.setRangeFacts(health+1, ids.MinimumCommitPieces, fleet.Offline)
				cluster.setBehavior(lastFastAlias+1, lastFrozenAlias, piecetest.Frozen)
				cluster.setRangeFacts(lastFrozenAlias+1, slowTargetNodeCount, fleet.Full)
				cluster.startWorker()
				time.Sleep(repairTimeout)
				cluster.checkLowestHealth(health + fastTargetCount)
				if cluster.spool.GetSize() == 0 {
					t.Error("the spool is empty, expected the pieces of the frozen targets")
				}

				// The pending pieces are now the only way to recover the segments.
				const failedCount = 6
				cluster.setFacts(failedCount, fleet.Offline)
				cluster.setBehavior(lastFastAlias+1, lastFrozenAlias, piecetest.Honest)
				time.Sleep(repairTimeout)
				cluster.checkLowestHealth(health + fastTargetCount + testCase.frozenCount - failedCount)
				cluster.checkSegmentsWereReadOnce()
				if size, problem := cluster.spool.GetSize(), cluster.worker.GetSpoolProblem(); size != 0 || problem != "" {
					t.Errorf("the spool has %d bytes and the problem %q, expected neither", size, problem)
				}
			})
		})
	}
}

func TestFullIndexDropsOnlyTheHealthiestPiecesAndBlocksNoLowerHealth(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes half a minute with the race detector")
	}
	const health, fastTargetCount, frozenAlias = 30, 4, ids.MinimumCommitPieces + 5
	// The index has room for about 760 segments.
	const memoryBudget, segmentCount, lowerSegmentCount = 4 << 20, 1200, 300
	runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
		cluster.workerMemoryBudget = memoryBudget
		// These lack one holder of the others, and already have a piece on one of the fast targets.
		for range lowerSegmentCount {
			cluster.commitSegmentFromAlias(cluster.encodeSegment(7000), 2, ids.MinimumCommitPieces)
		}
		cluster.addSegments(segmentCount, 7000, ids.MinimumCommitPieces)
		cluster.setRangeFacts(health+1, ids.MinimumCommitPieces, fleet.Offline)
		cluster.setFacts(1, fleet.Full)
		cluster.setBehavior(frozenAlias, frozenAlias, piecetest.Frozen)
		cluster.setRangeFacts(frozenAlias+1, slowTargetNodeCount, fleet.Full)
		cluster.startWorker()
		time.Sleep(repairTimeout)
		if cluster.worker.GetSpoolProblem() == "" {
			t.Error("GetSpoolProblem returned no problem, expected a full index")
		}
		for index, actual := range cluster.listHealths() {
			expected := health + fastTargetCount
			if index < lowerSegmentCount {
				expected--
			}
			if actual != expected {
				t.Fatalf("segment %d has health %d, expected %d from the fast targets", index, actual, expected)
			}
		}

		// Only their pending pieces can now recover the segments of the lower health.
		cluster.setRangeFacts(2, 6, fleet.Offline)
		cluster.setBehavior(frozenAlias, frozenAlias, piecetest.Honest)
		time.Sleep(repairTimeout)
		cluster.checkLowestHealth(ids.RequiredPieces)
	})
}

// hungSpool blocks every write after the first maxEntryCount, and every read, until the test ends.
type hungSpool struct {
	*spillfile.Spool
	t             *testing.T
	maxEntryCount int
	// readDuration, if not 0, lets each read succeed after that time.
	readDuration  time.Duration
	writeDuration time.Duration
}

func (spool *hungSpool) AddEntry(blocks [][]byte) (*spillfile.Entry, error) {
	if spool.maxEntryCount == 0 {
		return nil, spool.ReadEntry(nil, nil)
	}
	spool.maxEntryCount--
	_ = poll.SleepFor(spool.t.Context(), spool.writeDuration) // The write may follow the end of the test.
	return spool.Spool.AddEntry(blocks)
}

func (spool *hungSpool) ReadEntry(entry *spillfile.Entry, blocks [][]byte) error {
	if spool.readDuration != 0 && poll.SleepFor(spool.t.Context(), spool.readDuration) == nil {
		return spool.Spool.ReadEntry(entry, blocks)
	}
	<-spool.t.Context().Done()
	return spool.t.Context().Err()
}

func TestUrgentRepairContinuesWhileTheSpoolHangs(t *testing.T) {
	const segmentCount, initialHealth, urgentThreshold = 6, 30, 41
	for name, fault := range map[string]hungSpool{
		"first write": {}, "later write": {maxEntryCount: 10}, "reads": {maxEntryCount: math.MaxInt},
		"slow writes": {maxEntryCount: math.MaxInt, readDuration: time.Millisecond, writeDuration: 4500 * time.Millisecond},
		"slow reads":  {maxEntryCount: math.MaxInt, readDuration: 6 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
				fault.Spool = spillfile.NewSpool(t.TempDir(), 1<<30)
				fault.t = t
				cluster.spool = &fault
				// A job does not fit beside the pieces of one write to the spool.
				cluster.workerMemoryBudget = 7 * largeSize / 2
				cluster.addSegments(segmentCount, largeSize, ids.MinimumCommitPieces)
				cluster.setRangeFacts(initialHealth+1, ids.MinimumCommitPieces, fleet.Offline)
				cluster.setBehavior(ids.MinimumCommitPieces+1, slowTargetNodeCount, piecetest.Frozen)
				cluster.startWorker()
				time.Sleep(15 * time.Second)
				cluster.setBehavior(ids.MinimumCommitPieces+1, slowTargetNodeCount, piecetest.Honest)
				time.Sleep(time.Minute)
				cluster.checkLowestHealth(urgentThreshold)
			})
		})
	}
}

// pausedSpool blocks every read until resumed is closed.
type pausedSpool struct {
	*spillfile.Spool
	resumed chan struct{}
}

func (spool pausedSpool) ReadEntry(entry *spillfile.Entry, blocks [][]byte) error {
	<-spool.resumed
	return spool.Spool.ReadEntry(entry, blocks)
}

func TestHungSpoolReadsDropNoPieceOfAnUnrecoverableSegment(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
		spool := pausedSpool{Spool: spillfile.NewSpool(t.TempDir(), 1<<30), resumed: make(chan struct{})}
		cluster.spool = spool
		cluster.workerMemoryBudget = 7 * largeSize / 2
		cluster.addSegments(4, largeSize, ids.MinimumCommitPieces)
		cluster.setBehavior(ids.MinimumCommitPieces+1, slowTargetNodeCount, piecetest.Frozen)
		cluster.startWorker()
		time.Sleep(6 * time.Second)
		// The 27 pieces that each segment then lacks exceed the memory budget together.
		cluster.setFacts(33, fleet.Offline)
		time.Sleep(time.Second)
		cluster.setBehavior(ids.MinimumCommitPieces+1, slowTargetNodeCount, piecetest.Honest)
		time.Sleep(time.Minute)
		if lowestHealth := slices.Min(cluster.listHealths()); lowestHealth >= ids.RequiredPieces {
			t.Errorf("the lowest health is %d, expected a segment that depends on the spool", lowestHealth)
		}
		close(spool.resumed)
		time.Sleep(time.Minute)
		cluster.checkLowestHealth(ids.MinimumCommitPieces)
	})
}

func TestFullOrFailingSpoolDoesNotBlockALowerHealth(t *testing.T) {
	for name, newSpool := range map[string]func(*testing.T) rebuild.Spool{
		"full": func(t *testing.T) rebuild.Spool { return spillfile.NewSpool(t.TempDir(), 1<<20) },
		"failing": func(t *testing.T) rebuild.Spool {
			return spillfile.NewSpool(filepath.Join(t.TempDir(), "missing"), 1<<30)
		},
		"hung": func(t *testing.T) rebuild.Spool {
			return &hungSpool{Spool: spillfile.NewSpool(t.TempDir(), 1<<30), t: t, maxEntryCount: 4}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
				cluster.spool = newSpool(t)
				cluster.fillMemoryWithStragglers(4)
				testcheck.RequireNoError(t, cluster.repairLargerSegment())
				if cluster.worker.GetSpoolProblem() == "" {
					t.Error("GetSpoolProblem returned no problem")
				}
			})
		})
	}
}

func TestPendingPiecesOutlastTheTimeoutsOfTheirOnlyTargetAndTheCommitWindow(t *testing.T) {
	const slowAlias, failedCount = 41, 12
	const outageDuration = 11 * time.Minute
	runInVirtualTime(t, func(_ *testing.T, cluster *virtualCluster) {
		cluster.startSlowTargetRepair(ids.MinimumCommitPieces, slowAlias, nil)
		cluster.setFacts(failedCount, fleet.Offline)
		time.Sleep(outageDuration)
		cluster.groups.GetTestGroup(cluster.uploads[0].id.Shard().Group()).AdvanceTime(outageDuration)
		cluster.nodes[slowAlias].SetBehavior(piecetest.Honest)
		cluster.waitForHealth(ids.RequiredPieces)
	})
}

func TestSlowSourcesThatFillTheMemoryDoNotBlockALowerHealth(t *testing.T) {
	// The first job takes over 40 s.
	const health, sourceBytesPerSecond = 38, 3000
	runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
		cluster.workerMemoryBudget = 4 * largeSize
		cluster.limitUplinks(health, sourceBytesPerSecond)
		cluster.addSegments(4, largeSize, health)
		cluster.startWorker()
		time.Sleep(3 * time.Second)
		cluster.addLowestSegment(largeSize, 33, health)
		testcheck.RequireNoError(t, cluster.waitForGainedPiece(33, overtakeTimeout))
		time.Sleep(5 * time.Minute)
		cluster.checkLowestHealth(60)
	})
}

func TestSegmentsAreReadOnceWhileNodesJoinGradually(t *testing.T) {
	const health, nodesPerStep = 35, 3
	runInVirtualTime(t, func(_ *testing.T, cluster *virtualCluster) {
		cluster.addSegments(2, largeSize, health)
		cluster.addSegments(100, smallSize, health)
		cluster.setRangeFacts(health+1, slowTargetNodeCount, fleet.Full)
		cluster.startWorker()
		for alias := health + 1; alias < ids.TotalPieces; alias += nodesPerStep {
			cluster.setRangeFacts(alias, alias+nodesPerStep-1, 0)
			time.Sleep(5 * time.Second)
		}
		cluster.waitUntilRepaired()
		cluster.checkLowestHealth(60)
		cluster.checkSegmentsWereReadOnce()
	})
}

func TestSegmentsAreReadOnceWhileAnOutageIsDetectedGradually(t *testing.T) {
	const health, bytesPerSecond = 62, 40_000
	// The reads take about 7 s, and the writes at least 4 s.
	for name, detectionDelay := range map[string]time.Duration{"during reads": 2 * time.Second, "during writes": 10 * time.Second} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(_ *testing.T, cluster *virtualCluster) {
				cluster.limitUplinks(slowTargetNodeCount, bytesPerSecond)
				cluster.limitDownlinks(1, slowTargetNodeCount, bytesPerSecond)
				cluster.addSegments(3, largeSize, health)
				cluster.setFacts(11, offlineBeyondGrace)
				cluster.startWorker()
				time.Sleep(detectionDelay)
				cluster.setFacts(33, offlineBeyondGrace)
				time.Sleep(time.Minute)
				cluster.checkLowestHealth(60)
				// A holder that is marked offline wastes the ranges that it was sending.
				if sum := cluster.waitUntilRepaired(); sum.bytesRead > 3*largeSize*3/2 {
					cluster.t.Errorf("bytesRead is %d, expected at most 1.5 times %d", sum.bytesRead, 3*largeSize)
				}
			})
		})
	}
}

func TestRepairWithASlowTargetReplacesThePiecesThatAuditsFindLost(t *testing.T) {
	const slowAlias, lostCount = 44, 8
	runInVirtualTime(t, func(_ *testing.T, cluster *virtualCluster) {
		cluster.startSlowTargetRepair(38, slowAlias, nil)
		cluster.markLost(lostCount)
		// Their holders are the only other targets.
		cluster.waitForHealth(slowAlias - 1)
	})
}

// markLost marks the slots of the aliases from 1 to lostCount in the first segment.
func (cluster *testCluster) markLost(lostCount int) {
	stored := cluster.readSegment(cluster.uploads[0].id)
	change := metadata.SegmentChange{Segment: stored.ID}
	for alias := range ids.NodeAlias(lostCount) {
		number, _ := stored.FindSlot(alias + 1)
		change.MarkLost = append(change.MarkLost, metadata.NewSlotRef(stored, number))
	}
	group := cluster.groups.GetGroup(stored.ID.Shard().Group())
	_, err := metadata.ChangeSegments(cluster.t.Context(), group, metadata.ChangeBatch{Segments: []metadata.SegmentChange{change}})
	testcheck.RequireNoError(cluster.t, err)
}

func TestSlowTargetsThatExceedTheSendMemoryReceiveEachPieceOnce(t *testing.T) {
	// A piece takes 1.5 to 6 s.
	const health, lastSlowAlias, segmentCount = 36, 60, 30
	runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
		cluster.workerMemoryBudget = 4 * largeSize
		cluster.addSegments(segmentCount, largeSize, health)
		for alias := health + 1; alias <= lastSlowAlias; alias++ {
			cluster.limitDownlinks(alias, alias, 22_000+3200*(alias-health))
		}
		cluster.setRangeFacts(lastSlowAlias+1, slowTargetNodeCount, fleet.Full)
		cluster.startWorker()
		time.Sleep(3 * time.Minute)
		minBytes := uint64(segmentCount * (lastSlowAlias - health) * cluster.uploads[0].encoded.Layout.PieceLength)
		if sum := cluster.waitUntilRepaired(); sum.bytesWritten > minBytes*1018/1000 {
			t.Errorf("bytesWritten is %d, expected at most 1.018 times %d", sum.bytesWritten, minBytes)
		}
	})
}

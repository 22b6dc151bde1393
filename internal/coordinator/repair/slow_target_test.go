package repair_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc/piecetest"
)

const slowTargetNodeCount = 140

// startSlowTargetRepair starts the repair of one segment of initialHealth. The only targets are the aliases up to
// slowAlias, which does not answer within waitTimeout.
func (cluster *virtualCluster) startSlowTargetRepair(initialHealth, slowAlias int, overrides map[string]string) {
	cluster.publishView(nil, overrides)
	cluster.addSegments(1, largeSize, initialHealth)
	// The put of a piece of this size times out after twice waitTimeout.
	cluster.nodes[slowAlias].SetBehavior(piecetest.Frozen)
	cluster.setRangeFacts(slowAlias+1, slowTargetNodeCount, fleet.Full)
	cluster.startWorker()
	cluster.waitForHealth(slowAlias - 1)
}

func (cluster *testCluster) waitForHealth(minHealth int) {
	cluster.t.Helper()
	cluster.waitUntil("the first segment has minHealth", func(totals) bool {
		health, err := cluster.verifySegment(cluster.uploads[0])
		testcheck.RequireNoError(cluster.t, err)
		return health >= minHealth
	})
}

func TestSlowTargetDoesNotDelayRepairAfterFurtherFailures(t *testing.T) {
	const slowAlias = 58
	runInVirtualTime(t, func(_ *testing.T, cluster *virtualCluster) {
		cluster.startSlowTargetRepair(45, slowAlias, nil)
		cluster.setFacts(22, fleet.Disqualified)
		cluster.setRangeFacts(slowAlias+1, slowTargetNodeCount, 0)
		cluster.waitForHealth(ids.TotalPieces - 1)
	})
}

func TestRepairedSegmentDoesNotWaitForAStraggler(t *testing.T) {
	runInVirtualTime(t, func(_ *testing.T, cluster *virtualCluster) {
		cluster.startSlowTargetRepair(45, 70, nil)
		cluster.waitUntilRepaired()
	})
}

func TestRepairKeepsTheStragglerOfASegmentThatNeedsIt(t *testing.T) {
	// releaseDelay exceeds the time after which a worker may cancel a straggler.
	const releaseDelay = 8 * time.Second
	for name, testCase := range map[string]struct {
		threshold, backgroundThreshold        string
		initialHealth, slowAlias, failedCount int
	}{
		"unrecoverable":          {"52", "0", 35, 41, 12},
		"below a health of 60":   {"52", "0", 45, 56, 0},
		"below repair.threshold": {"70", "60", 45, 65, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(_ *testing.T, cluster *virtualCluster) {
				cluster.startSlowTargetRepair(testCase.initialHealth, testCase.slowAlias, map[string]string{
					"repair.threshold": testCase.threshold, "repair.background_threshold": testCase.backgroundThreshold,
				})
				cluster.setFacts(testCase.failedCount, fleet.Offline)
				time.Sleep(releaseDelay)
				cluster.nodes[testCase.slowAlias].SetBehavior(piecetest.Honest)
				cluster.waitForHealth(testCase.slowAlias - testCase.failedCount)
			})
		})
	}
}

func TestUrgentRepairWithManySlowTargetsUsesNewTargets(t *testing.T) {
	const initialHealth, lastSlowAlias, newTargetCount = 35, 43, 5
	// stallDelay exceeds the time after which the worker looks for other targets of a stalled write.
	const stallDelay = 20 * time.Second
	runInVirtualTime(t, func(_ *testing.T, cluster *virtualCluster) {
		cluster.addSegments(1, largeSize, initialHealth)
		cluster.setBehavior(initialHealth+1, lastSlowAlias, piecetest.Frozen)
		cluster.setRangeFacts(lastSlowAlias+1, slowTargetNodeCount, fleet.Full)
		cluster.startWorker()
		cluster.waitUntil("the worker has read pieces", func(sum totals) bool { return sum.bytesRead > 0 })
		time.Sleep(stallDelay)
		cluster.setRangeFacts(lastSlowAlias+1, lastSlowAlias+newTargetCount, 0)
		cluster.waitForHealth(initialHealth + newTargetCount)
	})
}

var errUrgentRepairIsBlocked = errors.New("the segment of the lowest health gained no piece")

// fillMemoryWithStragglers fills most of the worker's memory with pieces for frozen targets, from repairs that also
// have fastTargetCount other targets.
func (cluster *virtualCluster) fillMemoryWithStragglers(fastTargetCount int) {
	const lastFastAlias, lastSlowAlias, segmentCount = 40, 44, 18
	// The last job fits beside the stragglers of the others, and that of repairLargerSegment does not.
	cluster.workerMemoryBudget = 4 * largeSize
	cluster.addSegments(segmentCount, largeSize, lastFastAlias-fastTargetCount)
	cluster.setBehavior(lastFastAlias+1, lastSlowAlias, piecetest.Frozen)
	cluster.setRangeFacts(lastSlowAlias+1, slowTargetNodeCount, fleet.Full)
	cluster.startWorker()
	cluster.waitUntil("the worker has read every segment", func(sum totals) bool {
		return sum.bytesRead >= segmentCount*largeSize
	})
}

// repairLargerSegment adds a segment of the lowest health, which has fast targets, and waits until it gains a piece.
func (cluster *testCluster) repairLargerSegment() error {
	const lowestHealth = 35
	cluster.addSegments(1, largeSize*7/4, lowestHealth)
	return cluster.waitForGainedPiece(lowestHealth, repairTimeout)
}

// addLowestSegment adds a segment of a health below that of an upload, on holders of no other segment. The aliases up
// to lastFullAlias are not its targets.
func (cluster *testCluster) addLowestSegment(size, health, lastFullAlias int) {
	const firstHolderAlias = 100
	cluster.setFacts(lastFullAlias, fleet.Full)
	cluster.commitSegmentFromAlias(cluster.encodeSegment(size), firstHolderAlias, ids.MinimumCommitPieces)
	cluster.setRangeFacts(firstHolderAlias+health, firstHolderAlias+ids.MinimumCommitPieces-1, fleet.Offline)
}

// repairTimeout is far below the timeout of a put to a frozen target.
const repairTimeout = 30 * time.Second

// waitForGainedPiece waits until the last segment exceeds lowestHealth.
func (cluster *testCluster) waitForGainedPiece(lowestHealth int, timeout time.Duration) error {
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		health, err := cluster.verifySegment(cluster.uploads[len(cluster.uploads)-1])
		if err != nil || health > lowestHealth {
			return err
		}
	}
	return errUrgentRepairIsBlocked
}

func TestStragglersOfHealthierSegmentsDoNotBlockUrgentRepair(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
		cluster.fillMemoryWithStragglers(4)
		testcheck.RequireNoError(t, cluster.repairLargerSegment())
	})
}

func TestStragglersOfSegmentsWithASecondJobDoNotBlockUrgentRepair(t *testing.T) {
	// stallDelay exceeds the time after which the worker looks for other targets of a stalled write.
	const stallDelay = 20 * time.Second
	runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
		cluster.fillMemoryWithStragglers(4)
		time.Sleep(stallDelay)
		// The new jobs must not select the frozen targets.
		cluster.setRangeFacts(41, 44, fleet.Full)
		cluster.setRangeFacts(45, 60, 0)
		cluster.waitUntil("new jobs have used the gained targets", func(sum totals) bool { return sum.belowThreshold == 0 })
		testcheck.RequireNoError(t, cluster.repairLargerSegment())
	})
}

func TestRepairsWithOnlySlowTargetsDoNotBlockUrgentRepair(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
		cluster.fillMemoryWithStragglers(0)
		testcheck.RequireNoError(t, cluster.repairLargerSegment())
	})
}

func TestMemoryWaitersOfHigherHealthDoNotBlockUrgentRepair(t *testing.T) {
	// waiterCount exceeds the worker's lease loops, and waiterHealth equals the health of the stragglers' segments.
	const waiterCount, waiterHealth = 8, 40
	// leaseDelay exceeds the time in which each lease loop takes one of those segments.
	const leaseDelay = 6 * time.Second
	runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
		cluster.fillMemoryWithStragglers(4)
		cluster.addSegments(waiterCount, largeSize*7/4, waiterHealth)
		time.Sleep(leaseDelay)
		testcheck.RequireNoError(t, cluster.repairLargerSegment())
	})
}

func (cluster *testCluster) waitUntilRecoverable(uploads []*upload) {
	cluster.t.Helper()
	isUnrecoverable := func(checked *upload) bool {
		health, err := cluster.verifySegment(checked)
		testcheck.RequireNoError(cluster.t, err)
		return health < ids.RequiredPieces
	}
	cluster.waitUntil("the pending writes have made every segment recoverable", func(totals) bool {
		return !slices.ContainsFunc(uploads, isUnrecoverable)
	})
}

func TestMemoryPressureKeepsTheWritesOfUnrecoverableSegments(t *testing.T) {
	const offlineCount, firstSlowAlias, lastSlowAlias = 12, 41, 44
	const firstHolderAlias, holderCount, exitingCount = 60, 60, 33
	// pressureDelay exceeds the time after which a worker frees memory for a job.
	const pressureDelay = 8 * time.Second
	runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
		cluster.fillMemoryWithStragglers(4)
		stragglingUploads := cluster.uploads
		cluster.setFacts(offlineCount, fleet.Offline)
		cluster.commitSegmentFromAlias(cluster.encodeSegment(largeSize*7/4), firstHolderAlias, holderCount)
		cluster.setRangeFacts(firstHolderAlias, firstHolderAlias+exitingCount-1, fleet.Exiting)
		time.Sleep(pressureDelay)
		cluster.setBehavior(firstSlowAlias, lastSlowAlias, piecetest.Honest)
		cluster.waitUntilRecoverable(stragglingUploads)
	})
}

func TestMemoryPressureKeepsTheWritesOfSegmentsWhoseFailedHoldersAreOnline(t *testing.T) {
	const failedCount, firstSlowAlias, lastSlowAlias = 12, 41, 44
	// failureDetectionDelay is the default of node.offline_timeout.
	const failureDetectionDelay = 30 * time.Second
	for name, behavior := range map[string]piecetest.Behavior{"failing": piecetest.Failing, "frozen": piecetest.Frozen} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
				cluster.fillMemoryWithStragglers(4)
				cluster.setBehavior(1, failedCount, behavior)
				cluster.addLowestSegment(largeSize*7/4, 31, 25)
				time.Sleep(failureDetectionDelay)
				cluster.setFacts(failedCount, fleet.Offline)
				cluster.setBehavior(firstSlowAlias, lastSlowAlias, piecetest.Honest)
				cluster.waitUntilRecoverable(cluster.uploads)
			})
		})
	}
}

func TestStragglersThatStartBelowTheCommitHealthDoNotBlockUrgentRepair(t *testing.T) {
	const health, lastSlowAlias, segmentCount = 35, 39, 18
	runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
		cluster.workerMemoryBudget = 4 * largeSize
		cluster.addSegments(segmentCount, largeSize, health)
		cluster.setRangeFacts(health, health, fleet.Offline)
		cluster.setBehavior(health+1, lastSlowAlias, piecetest.Frozen)
		cluster.setRangeFacts(lastSlowAlias+1, slowTargetNodeCount, fleet.Full)
		cluster.startWorker()
		time.Sleep(20 * time.Second)
		cluster.addLowestSegment(largeSize*7/4, 30, 25)
		testcheck.RequireNoError(t, cluster.waitForGainedPiece(30, repairTimeout))
	})
}

func TestStragglersThatFallBelowTheCommitHealthDoNotBlockUrgentRepair(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
		cluster.fillMemoryWithStragglers(4)
		cluster.setRangeFacts(35, 40, fleet.Offline)
		cluster.addLowestSegment(largeSize*7/4, 30, 25)
		testcheck.RequireNoError(t, cluster.waitForGainedPiece(30, repairTimeout))
	})
}

func TestMemoryPressureKeepsTheWritesOfRecoverableSegmentsBelowTheCommitHealth(t *testing.T) {
	const failedCount, firstSlowAlias, lastSlowAlias = 6, 41, 44
	runInVirtualTime(t, func(_ *testing.T, cluster *virtualCluster) {
		cluster.fillMemoryWithStragglers(4)
		cluster.setRangeFacts(35, 40, fleet.Offline)
		cluster.addLowestSegment(largeSize*7/4, 30, 25)
		// The holders must fail before a preempted segment is read again. Without a preemption, the wait times out.
		_ = cluster.waitForGainedPiece(30, repairTimeout)
		cluster.setFacts(failedCount, fleet.Offline)
		cluster.setBehavior(firstSlowAlias, lastSlowAlias, piecetest.Honest)
		cluster.waitUntilRecoverable(cluster.uploads)
	})
}

const (
	// slowTargetRate is in bytes per second. A piece of a segment of largeSize takes 1.2 s.
	slowTargetRate = 125_000
	// overtakeTimeout is the time of a few such pieces, and far below that of a target's whole queue.
	overtakeTimeout = 5 * time.Second
)

func TestSlowTargetsServeTheLowestHealthBeforeStragglersThatWereLeasedBelowIt(t *testing.T) {
	const leasedHealth, lastFastAlias, lastSlowAlias, segmentCount = 33, 43, 47, 12
	runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
		cluster.addSegments(segmentCount, largeSize, ids.MinimumCommitPieces)
		cluster.setRangeFacts(leasedHealth+1, ids.MinimumCommitPieces, fleet.Offline)
		cluster.limitDownlinks(lastFastAlias+1, lastSlowAlias, slowTargetRate)
		cluster.setRangeFacts(lastSlowAlias+1, slowTargetNodeCount, fleet.Full)
		cluster.startWorker()
		cluster.waitUntil("every segment has gained a piece", func(sum totals) bool { return sum.repaired >= segmentCount })
		cluster.setRangeFacts(ids.MinimumCommitPieces+1, lastFastAlias, fleet.Full)
		cluster.addLowestSegment(largeSize, leasedHealth+1, leasedHealth)
		testcheck.RequireNoError(t, cluster.waitForGainedPiece(leasedHealth+1, overtakeTimeout))
	})
}

func TestFullBacklogOfHigherHealthDoesNotBlockUrgentRepair(t *testing.T) {
	const health, lastSlowAlias, segmentCount = 36, 40, 30
	runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
		// Each target starts a transfer every 0.6 s, so the backlog is never idle.
		cluster.limitDownlinks(health+1, lastSlowAlias, 2*slowTargetRate)
		cluster.setRangeFacts(lastSlowAlias+1, slowTargetNodeCount, fleet.Full)
		cluster.startWorker()
		// The first repair measures the rates. Without them, each link would start several writes at once.
		cluster.addSegments(1, largeSize, health)
		cluster.waitForHealth(lastSlowAlias)
		cluster.addSegments(segmentCount-1, largeSize, health)
		cluster.waitUntil("the worker has read every segment", func(sum totals) bool {
			return sum.bytesRead >= segmentCount*largeSize
		})
		// The limit shrinks the backlog to a fraction of the running jobs.
		cluster.publishView(nil, map[string]string{"repair.bandwidth_limit": "20MB"})
		// The requests for work that precede the limit end within a second.
		time.Sleep(2 * time.Second)
		cluster.addLowestSegment(largeSize, 30, 25)
		testcheck.RequireNoError(t, cluster.waitForGainedPiece(30, overtakeTimeout))
	})
}

func TestRepairsWithSlowSourcesDoNotCloseTheBacklogToALowerHealth(t *testing.T) {
	// Each source starts a transfer every 0.6 s, so the backlog is never idle.
	const health, segmentCount, sourceBytesPerSecond = 38, 45, 250_000
	runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
		cluster.limitUplinks(health, sourceBytesPerSecond)
		cluster.addSegments(segmentCount, largeSize, health)
		cluster.startWorker()
		cluster.waitUntil("the worker has leased every segment", func(sum totals) bool {
			return sum.leased+sum.repaired >= segmentCount
		})
		// The limit shrinks the backlog to a fraction of the running jobs.
		cluster.publishView(nil, map[string]string{"repair.bandwidth_limit": "20MB"})
		// The requests for work that precede the limit end within a second.
		time.Sleep(2 * time.Second)
		cluster.addLowestSegment(largeSize, 33, health)
		testcheck.RequireNoError(t, cluster.waitForGainedPiece(33, overtakeTimeout))
	})
}

func TestRepairsAreNotRepeatedIfEveryTargetIsSlow(t *testing.T) {
	const health, lastSlowAlias, segmentCount = 36, 60, 16
	runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
		cluster.workerMemoryBudget = 6 * largeSize
		cluster.addSegments(segmentCount, largeSize, health)
		for alias := health + 1; alias <= lastSlowAlias; alias++ {
			cluster.limitDownlinks(alias, alias, slowTargetRate*alias/health)
		}
		cluster.setRangeFacts(lastSlowAlias+1, slowTargetNodeCount, fleet.Full)
		cluster.startWorker()
		time.Sleep(time.Minute)
		if sum := cluster.waitUntilRepaired(); sum.bytesRead >= (segmentCount+1)*largeSize {
			t.Errorf("bytesRead is %d, expected each of %d segments to be read once", sum.bytesRead, segmentCount)
		}
	})
}

func TestWritesToSlowTargetsDoNotKeepTheWorkersUplinkFromALowerHealth(t *testing.T) {
	// Without a fast write, the worker assumes a slow uplink, and most of these writes wait for it.
	const health, lastSlowAlias, segmentCount = 40, 56, 4
	runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
		cluster.addSegments(segmentCount, largeSize, health)
		cluster.setBehavior(health+1, lastSlowAlias, piecetest.Frozen)
		cluster.setRangeFacts(lastSlowAlias+1, slowTargetNodeCount, fleet.Full)
		cluster.startWorker()
		time.Sleep(10 * time.Second)
		testcheck.RequireNoError(t, cluster.repairLargerSegment())
	})
}

func TestFrozenTargetDoesNotDelayTheCommitThatEndsTheUrgency(t *testing.T) {
	const health, frozenAlias = 38, 50
	runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
		cluster.addSegments(1, smallSize, health)
		cluster.nodes[frozenAlias].SetBehavior(piecetest.Frozen)
		cluster.setRangeFacts(frozenAlias+1, slowTargetNodeCount, fleet.Full)
		cluster.startWorker()
		cluster.waitUntil("a target has received a piece", func(totals) bool { return cluster.nodes[health+1].PutCount.Load() > 0 })
		time.Sleep(400 * time.Millisecond)
		cluster.checkLowestHealth(urgentThreshold)
	})
}

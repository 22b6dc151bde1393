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
	t.Parallel()
	const slowAlias = 58
	runInVirtualTime(t, func(_ *testing.T, cluster *virtualCluster) {
		cluster.startSlowTargetRepair(45, slowAlias, nil)
		cluster.setFacts(22, fleet.Disqualified)
		cluster.setRangeFacts(slowAlias+1, slowTargetNodeCount, 0)
		cluster.waitForHealth(ids.TotalPieces - 1)
	})
}

func TestRepairedSegmentDoesNotWaitForAStraggler(t *testing.T) {
	t.Parallel()
	runInVirtualTime(t, func(_ *testing.T, cluster *virtualCluster) {
		cluster.startSlowTargetRepair(45, 70, nil)
		cluster.waitUntilRepaired()
	})
}

func TestRepairKeepsTheStragglerOfASegmentThatNeedsIt(t *testing.T) {
	t.Parallel()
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
			t.Parallel()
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
	t.Parallel()
	// A new job would store less than twice the pending pieces, so the first one keeps the segment.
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
	// repairTimeout is far below the timeout of a put to a frozen target.
	const repairTimeout = 30 * time.Second
	cluster.addSegments(1, largeSize*7/4, lowestHealth)
	for deadline := time.Now().Add(repairTimeout); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		health, err := cluster.verifySegment(cluster.uploads[len(cluster.uploads)-1])
		if err != nil || health > lowestHealth {
			return err
		}
	}
	return errUrgentRepairIsBlocked
}

func TestUrgentRepairPreemptsTheStragglersOfHealthierSegments(t *testing.T) {
	t.Parallel()
	runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
		cluster.fillMemoryWithStragglers(4)
		testcheck.RequireNoError(t, cluster.repairLargerSegment())
	})
}

func TestUrgentRepairPreemptsTheStragglersOfReleasedSegments(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
	runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
		bug := testcheck.KnownBug{Name: "duplicates-3", Symptom: errUrgentRepairIsBlocked}
		cluster.fillMemoryWithStragglers(0)
		testcheck.ExpectFailure(t, bug, cluster.repairLargerSegment)
	})
}

func TestMemoryWaitersOfHigherHealthDoNotBlockUrgentRepair(t *testing.T) {
	t.Parallel()
	// waiterCount exceeds the worker's lease loops, and waiterHealth equals the health of the stragglers' segments.
	const waiterCount, waiterHealth = 8, 40
	// leaseDelay exceeds the time in which each lease loop takes one of those segments.
	const leaseDelay = 6 * time.Second
	runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
		cluster.fillMemoryWithStragglers(4)
		cluster.addSegments(waiterCount, largeSize*7/4, waiterHealth)
		time.Sleep(leaseDelay)
		bug := testcheck.KnownBug{Name: "preemptions-1", Symptom: errUrgentRepairIsBlocked, IsIntermittent: true}
		testcheck.ExpectFailure(t, bug, cluster.repairLargerSegment)
	})
}

func TestPreemptionKeepsTheWritesOfUnrecoverableSegments(t *testing.T) {
	t.Parallel()
	const offlineCount, firstSlowAlias, lastSlowAlias = 12, 41, 44
	const firstHolderAlias, holderCount, exitingCount = 60, 60, 33
	// preemptionDelay exceeds the time after which a worker may preempt a job.
	const preemptionDelay = 8 * time.Second
	runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
		cluster.fillMemoryWithStragglers(4)
		stragglingUploads := cluster.uploads
		cluster.setFacts(offlineCount, fleet.Offline)
		cluster.commitSegmentFromAlias(cluster.encodeSegment(largeSize*7/4), firstHolderAlias, holderCount)
		cluster.setRangeFacts(firstHolderAlias, firstHolderAlias+exitingCount-1, fleet.Exiting)
		time.Sleep(preemptionDelay)
		cluster.setBehavior(firstSlowAlias, lastSlowAlias, piecetest.Honest)
		isUnrecoverable := func(checked *upload) bool {
			health, err := cluster.verifySegment(checked)
			testcheck.RequireNoError(t, err)
			return health < ids.RequiredPieces
		}
		cluster.waitUntil("the pending writes have made every segment recoverable", func(totals) bool {
			return !slices.ContainsFunc(stragglingUploads, isUnrecoverable)
		})
	})
}

package repair_test

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc/piecetest"
)

func TestSaturatedWorkerLeasesWhileLargePiecesWaitForTheirTargets(t *testing.T) {
	// The pieces of segmentCount segments exceed one batch. The worker has measured its rate after measurementDuration.
	const segmentCount, health, measurementDuration = 16, 45, 5 * time.Second
	runInVirtualTime(t, func(_ *testing.T, cluster *virtualCluster) {
		cluster.areWorkersSaturated.Store(true)
		cluster.addSegments(segmentCount, largeSize, health)
		cluster.setBehavior(health+1, slowTargetNodeCount, piecetest.Frozen)
		cluster.startWorker()
		cluster.waitUntil("the worker has every lease", func(sum totals) bool { return sum.leased == segmentCount })
		time.Sleep(measurementDuration)

		cluster.addSegments(1, largeSize, health)
		cluster.waitUntil("the worker has leased the last segment", func(sum totals) bool { return sum.leased == segmentCount+1 })
	})
}

func TestWorkerLeasesWhileSmallSegmentsWaitForTargets(t *testing.T) {
	const segmentCount, health = 40, 50
	runInVirtualTime(t, func(_ *testing.T, cluster *virtualCluster) {
		cluster.areWorkersSaturated.Store(true)
		cluster.addSegments(segmentCount, smallSize, health)
		cluster.setBehavior(health+1, slowTargetNodeCount, piecetest.Frozen)
		cluster.startWorker()
		cluster.waitUntil("the worker has every lease", func(sum totals) bool { return sum.leased == segmentCount })
		time.Sleep(time.Second)
		cluster.setRangeFacts(health+1, slowTargetNodeCount, fleet.Full)
		cluster.setBehavior(health+1, slowTargetNodeCount, piecetest.Failing)
		time.Sleep(time.Minute)

		// Holders of the others are targets of this one.
		cluster.addSegments(1, smallSize, 42)
		time.Sleep(5 * time.Second)
		cluster.checkLowestHealth(health)
	})
}

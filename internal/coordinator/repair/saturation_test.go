package repair_test

import (
	"testing"
	"time"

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

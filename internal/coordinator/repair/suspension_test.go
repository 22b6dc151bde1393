package repair_test

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc/piecetest"
)

func TestWorkerDeliversItsRebuiltPiecesAfterItsJobsAreAbandoned(t *testing.T) {
	const health, failedCount = 38, 10
	for name, abandonJobs := range map[string]func(*virtualCluster){
		"suspension": func(cluster *virtualCluster) { cluster.areWorkersSuspended.Store(true) },
		"lowered limit": func(cluster *virtualCluster) {
			cluster.publishView(nil, map[string]string{"repair.bandwidth_limit": "20kB"})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(_ *testing.T, cluster *virtualCluster) {
				cluster.addSegments(8, smallSize, health)
				cluster.setBehavior(health+1, slowTargetNodeCount, piecetest.Frozen)
				cluster.startWorker()
				time.Sleep(3 * time.Second)
				abandonJobs(cluster)
				time.Sleep(10 * time.Second)
				// The pending pieces are now the only way to recover the segments.
				cluster.setFacts(failedCount, fleet.Offline)
				cluster.setBehavior(health+1, slowTargetNodeCount, piecetest.Honest)
				time.Sleep(2 * time.Minute)
				cluster.checkLowestHealth(ids.MinimumCommitPieces)
			})
		})
	}
}

func TestSuspendedWorkerKeepsNoLeaseAndReadsNothing(t *testing.T) {
	const health = 45
	runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
		// The reads of the large segment take 14 s.
		cluster.limitUplinks(health, 10_000)
		cluster.addSegments(1, smallSize, health)
		cluster.addSegments(1, largeSize, health)
		cluster.setBehavior(health+1, slowTargetNodeCount, piecetest.Frozen)
		cluster.startWorker()
		time.Sleep(4 * time.Second)
		cluster.areWorkersSuspended.Store(true)
		time.Sleep(20 * time.Second)
		if sum := cluster.waitUntil("the totals are read", func(totals) bool { return true }); sum.leased != 0 {
			t.Errorf("the totals are %+v, expected no lease", sum)
		}
		// A worker that had continued its reads would now store the pieces of the large segment.
		cluster.setBehavior(health+1, slowTargetNodeCount, piecetest.Honest)
		time.Sleep(time.Minute)
		if actual, err := cluster.verifySegment(cluster.uploads[1]); err != nil || actual != health {
			t.Errorf("the large segment has health %d and error %v, expected %d", actual, err, health)
		}
		cluster.areWorkersSuspended.Store(false)
		cluster.waitUntilRepaired()
	})
}

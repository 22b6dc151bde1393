package repair_test

import (
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc/piecetest"
)

// suspendedHolderCount leaves a health of 25 to a segment with ids.MinimumCommitPieces.
const suspendedHolderCount = 10

func TestSalvageAttemptsAtHungHoldersDelayOtherRepairsOnlyBriefly(t *testing.T) {
	// The memory has room for one attempt. Those that time out one by one would need a minute.
	const salvageCount, segmentSize = 12, 1 << 20
	for name, health := range map[string]int{"urgent": 35, "injured": 45} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
				cluster.workerMemoryBudget = 4 * segmentSize
				cluster.addSegments(salvageCount, segmentSize, ids.MinimumCommitPieces)
				cluster.addSegments(2, smallSize, health+suspendedHolderCount)
				cluster.setBehavior(1, suspendedHolderCount, piecetest.Frozen)
				cluster.setFacts(suspendedHolderCount, fleet.Suspended)
				cluster.startWorker()
				time.Sleep(20 * time.Second)
				if healths := cluster.listHealths()[salvageCount:]; slices.Min(healths) < 60 {
					t.Errorf("the segments that can be rebuilt have the healths %v, expected at least 60", healths)
				}
				cluster.setBehavior(1, suspendedHolderCount, piecetest.Honest)
				cluster.waitUntil("the segments are salvaged", func(sum totals) bool { return sum.repaired >= salvageCount+2 })
			})
		})
	}
}

func TestHoldersThatExceedTheProbeTimeoutStillSupplyTheirPieces(t *testing.T) {
	runInVirtualTime(t, func(_ *testing.T, cluster *virtualCluster) {
		cluster.limitUplinks(suspendedHolderCount, 500) // A share takes 8 s.
		cluster.addSegments(1, 4*smallSize, ids.MinimumCommitPieces)
		cluster.setFacts(suspendedHolderCount, fleet.Suspended)
		cluster.startWorker()
		time.Sleep(2 * time.Minute)
		cluster.checkLowestHealth(60)
	})
}

package repair_test

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc/piecetest"
)

// startRepairWithoutTargets leaves the rebuilt pieces of one segment in the worker. The aliases above health are full.
func (cluster *virtualCluster) startRepairWithoutTargets(health int) {
	cluster.addSegments(1, smallSize, health)
	cluster.setBehavior(health+1, slowTargetNodeCount, piecetest.Failing)
	cluster.startWorker()
	time.Sleep(2 * time.Second)
	cluster.setRangeFacts(health+1, slowTargetNodeCount, fleet.Full)
	time.Sleep(time.Second)
	cluster.setBehavior(health+1, slowTargetNodeCount, piecetest.Honest)
	time.Sleep(time.Minute)
	cluster.checkPieces(health)
}

func TestPiecesWithoutTargetsExceedTheCapsOnceTheirSegmentIsUrgent(t *testing.T) {
	const health, failedCount = 47, 14
	runInVirtualTime(t, func(_ *testing.T, cluster *virtualCluster) {
		// Region 0 has 14 holders, which is its cap, and the 6 nodes that later have room.
		var rows []fleet.Node
		for _, node := range cluster.nodes[1:] {
			node.row.Region = fleet.RegionID(1 + node.row.Alias%(regionCount-1))
			if node.row.Alias > health-14 && node.row.Alias <= health+6 {
				node.row.Region = 0
			}
			rows = append(rows, node.row)
		}
		cluster.publishView(rows, nil)
		cluster.startRepairWithoutTargets(health)
		cluster.setRangeFacts(health+1, health+6, 0)
		cluster.setFacts(failedCount, offlineBeyondGrace)
		time.Sleep(overtakeTimeout)
		cluster.checkPieces(health - failedCount + 6)
	})
}

func TestPiecesWithoutTargetsDoNotDelayTheRepairOfOtherSlots(t *testing.T) {
	const health = 47
	runInVirtualTime(t, func(_ *testing.T, cluster *virtualCluster) {
		cluster.startRepairWithoutTargets(health)
		// Their holders are the only targets.
		cluster.markLost(10)
		time.Sleep(overtakeTimeout)
		cluster.checkPieces(health)
	})
}

func TestPiecesAreRetriedSoonAfterEveryTargetHasFailed(t *testing.T) {
	const health = 36
	runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
		cluster.addSegments(1, smallSize, health)
		cluster.setBehavior(health+1, slowTargetNodeCount, piecetest.Failing)
		cluster.startWorker()
		time.Sleep(2 * time.Second)
		cluster.setBehavior(health+1, slowTargetNodeCount, piecetest.Honest)
		if err := cluster.waitForGainedPiece(health, overtakeTimeout); err != nil {
			t.Error(err)
		}
	})
}

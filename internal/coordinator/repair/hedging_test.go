package repair_test

import (
	"testing"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
)

func TestLastPiecesOfARepairGoToFasterTargets(t *testing.T) {
	// At slowBytesPerSecond a piece takes 3.6 s, which is too short for a straggler.
	const firstSlowAlias, lastSlowAlias, slowBytesPerSecond = ids.TotalPieces - 2, ids.TotalPieces, largeSize / ids.RequiredPieces * 10 / 36
	runInVirtualTime(t, func(t *testing.T, cluster *virtualCluster) {
		cluster.addSegments(1, largeSize, 45)
		cluster.limitDownlinks(firstSlowAlias, lastSlowAlias, slowBytesPerSecond)
		cluster.setRangeFacts(lastSlowAlias+1, slowTargetNodeCount, fleet.Full)
		cluster.startWorker()
		cluster.waitForHealth(firstSlowAlias - 1)
		cluster.setRangeFacts(lastSlowAlias+1, slowTargetNodeCount, 0)
		cluster.waitUntilRepaired()

		cluster.checkPieces(ids.TotalPieces)
		for number, slot := range cluster.readSegment(cluster.uploads[0].id).Slots {
			if slot.Alias >= firstSlowAlias && slot.Alias <= lastSlowAlias {
				t.Errorf("piece %d is on the slow node %d, expected a node above %d", number, slot.Alias, lastSlowAlias)
			}
		}
	})
}

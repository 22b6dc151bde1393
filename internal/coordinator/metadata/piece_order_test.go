package metadata

import (
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/replication/replicationtest"
)

// An uploader numbers its pieces in a random order. If the commit filled the caps in that order, the pieces that
// count toward both the region cap and the owner cap could displace twice as many others.
func TestCommitCountsThePiecesOfAnUploadInAnyOrder(t *testing.T) {
	const domainCount, nodesPerRegionAndOwner = 7, 14
	group := replicationtest.NewGroup(1, NewStateMachine(StateMachineConfig{}))
	cluster := &randomFleet{testShard: &testShard{Group: group, t: t, nodes: &fleet.Table{}}}
	nodes := make([]fleet.Node, domainCount*domainCount*nodesPerRegionAndOwner)
	for index := range nodes {
		nodes[index] = fleet.Node{
			Alias: ids.NodeAlias(1 + index), Subnet: fleet.SubnetID(1 + index),
			Region: fleet.RegionID(1 + index%domainCount), Owner: fleet.OwnerID(1 + index/domainCount%domainCount),
			Space: fleet.Space{FreeBytes: 9e11, UsedBytes: 1e11},
		}
	}
	cluster.changeNodes(nodes...)
	cluster.AdvanceTime(time.Millisecond)
	caps := placement.NewGoals(fleet.View{Nodes: cluster.nodes}).HealthCaps

	var targets []*fleet.Node
	addTargets := func(region fleet.RegionID, owner fleet.OwnerID, count int) {
		candidates := slices.DeleteFunc(cluster.listNodes(fleet.Facts.IsHealthy), func(node *fleet.Node) bool {
			return node.Region != region || node.Owner != owner
		})
		targets = append(targets, candidates[:count]...)
	}
	const otherCount = 9
	addTargets(1, 1, caps.Owner)
	addTargets(1, 2, caps.Owner)
	addTargets(2, 1, caps.Owner)
	addTargets(3, 3, otherCount)
	addTargets(4, 4, otherCount)
	if orderedCount := caps.Region + 2*otherCount; orderedCount >= ids.MinimumCommitPieces {
		t.Fatalf("the caps %+v admit %d pieces in this order, expected fewer than 35", caps, orderedCount)
	}

	for range 2 {
		slots := cluster.commitUpload(targets)
		if pieceCount := len(cluster.listHolders(slots, fleet.Facts.IsHealthy)); pieceCount != len(targets) {
			t.Errorf("the shard kept %d pieces, expected %d", pieceCount, len(targets))
		}
		slices.Reverse(targets)
	}
}

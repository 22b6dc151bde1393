package metadata

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/proto/shardpb"
)

func TestCommitMustSurviveItsLargestRegionAndItsUnvettedHolders(t *testing.T) {
	for minPieceCount, view := range map[int]fleet.View{
		44: fleettest.NewEvenView(3, 100),
		49: fleettest.SetFacts(fleettest.NewEvenView(7, 50), 1, 20, fleet.Unvetted),
	} {
		shard := newTestShard(t)
		var nodes, youngNodes []fleet.Node
		for node := range view.Nodes.AllNodes() {
			nodes = append(nodes, *node)
			youngNodes = append(youngNodes, fleet.Node{Alias: node.Alias, Subnet: node.Subnet, Facts: fleet.Unvetted})
		}
		shard.changeNodes(youngNodes...)
		begunEarlier := shard.newPut("key", &shardpb.NewContent{Record: shard.encodeRecord(1, minPieceCount-1)})
		shard.AdvanceTime(time.Millisecond)
		shard.changeNodes(nodes...)
		shard.expectMutation(begunEarlier, nil)
		expectedErrors := map[int]error{minPieceCount - 1: objecterror.ErrTooFewPieces, minPieceCount: nil}
		for pieceCount, expected := range expectedErrors {
			content := &shardpb.NewContent{Record: shard.encodeRecord(1, pieceCount)}
			shard.expectMutation(shard.newPut("key", content), expected)
		}
	}
}

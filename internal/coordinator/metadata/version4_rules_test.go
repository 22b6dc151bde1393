package metadata

import (
	"testing"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/proto/shardpb"
)

func TestHealthySlotsLeaveACappedRegionFromVersion4(t *testing.T) {
	// Region 0 has 56 holders, of which 20 are offline. Region 2 has 4 online nodes.
	view := fleettest.ModifyNodes(fleettest.NewView(100, 100, 100), func(node *fleet.Node) {
		if (node.Region == 2 && node.Alias > 3*4) || (node.Region == 0 && node.Alias <= 3*20) {
			node.Facts = fleet.Offline
		}
	})
	for version, expectsMoves := range map[uint32]bool{feature.Version3: false, feature.Version4: true} {
		segment := &record.Segment{}
		for number := range segment.Slots {
			segment.Slots[number] = record.Slot{Alias: ids.NodeAlias(3*number + 1 + number/56), Generation: 1}
		}
		assessor := ranking.NewAssessor(view)
		plan := assessor.PlanSlots(&segment.Slots, 0)
		assessor.SkipsCappedRegions = version < feature.Version4
		isQueued := assessor.AssessSlots(&segment.Slots, 0).Action.IsQueued()
		if len(plan.Targets) == 0 || isQueued != expectsMoves {
			t.Fatalf("version %d: the plan has %d moves and isQueued is %t, expected some and %t",
				version, len(plan.Targets), isQueued, expectsMoves)
		}
		machine := &StateMachine{nodes: view.Nodes, rules: assessor.GetRules()}
		editor := slotEditor{apply: &applier{StateMachine: machine, featureVersion: version}, segment: segment}
		for index, target := range plan.Targets {
			outcome := editor.replaceHolder(Replacement{NewSlotRef(segment, plan.Slots[index]), target.Alias})
			if (outcome == SlotApplied) != expectsMoves {
				t.Errorf("version %d: move %d has the outcome %v, but expectsMoves is %t", version, index, outcome, expectsMoves)
			}
		}
	}
}

func TestCompletionCountsAnExitingHolderOnlyWhileItServes(t *testing.T) {
	shard := newTestShard(t)
	uploadID := shard.createUpload("key")
	content := &shardpb.NewContent{Record: shard.encodeRecord(1, ids.MinimumCommitPieces)}
	shard.expectMutation(shard.newPart("key", uploadID, 1, content), nil)
	for _, facts := range []fleet.Facts{fleet.Offline, fleet.Suspended, fleet.Unserving, fleet.Exited} {
		shard.setFacts(1, fleet.Exiting|facts)
		shard.expectMutation(shard.newCompletion("key", uploadID, 1), objecterror.ErrTooFewPieces)
	}
	shard.setFacts(1, fleet.Exiting)
	shard.expectMutation(shard.newCompletion("key", uploadID, 1), nil)
}

package metadata

import (
	"math/rand/v2"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/proto/shardpb"
)

func TestHealthySlotsLeaveARegionBeyondItsCapFromVersion4(t *testing.T) {
	// Region 0 has 56 holders, and a cap of 27.
	view := fleettest.NewView(100, 100, 100)
	for version, expectsMoves := range map[uint32]bool{feature.Version3: false, feature.Version4: true} {
		segment := &record.Segment{}
		for number := range segment.Slots {
			segment.Slots[number] = record.Slot{Alias: ids.NodeAlias(3*number + 1 + number/56), Generation: 1}
		}
		assessor := ranking.NewAssessor(view)
		plan := assessor.PlanSlots(&segment.Slots, 0)
		assessor.KeepsHealthySlots = version < feature.Version4
		isQueued := assessor.AssessSlots(&segment.Slots, 0).Action.IsQueued()
		if len(plan.Slots) == 0 || isQueued != expectsMoves {
			t.Fatalf("version %d: the plan has %d moves and isQueued is %t, expected some and %t",
				version, len(plan.Slots), isQueued, expectsMoves)
		}
		machine := newMachineWithRow(view.Nodes, encodeGoals(assessor.GetGoals(), version))
		editor := newTestEditor(machine, version, segment)
		for index, target := range plan.SelectTargets(&segment.Slots, assessor.GetSelector(), rand.New(rand.NewPCG(1, 1))) {
			outcome := editor.applyReplacement(Replacement{NewSlotRef(segment, plan.Slots[index]), target.Alias})
			if expectsMoves && outcome != SlotApplied {
				t.Errorf("version %d: move %d has the outcome %v, expected it to be applied", version, index, outcome)
			}
		}
	}
}

// A new leader stores rules without caps, so that the old apply accepts what the planner selects.
func TestShardOfVersion3AcceptsEveryPlannedUpload(t *testing.T) {
	for name, modifyNode := range map[string]func(*fleet.Node){
		"one vetted region": func(node *fleet.Node) {
			if node.Region != 0 {
				node.Facts = fleet.Unvetted
			}
		},
		"four full regions": func(node *fleet.Node) {
			if node.Region > 2 {
				node.Facts = fleet.Full
			}
		},
		"one vetted owner": func(node *fleet.Node) {
			node.Owner = fleet.OwnerID(node.Alias % 2)
			if node.Owner == fleet.NoOwner {
				node.Facts = fleet.Unvetted
			}
		},
	} {
		view := fleettest.ModifyNodes(fleettest.NewEvenView(7, 100), modifyNode)
		selector := placement.NewSelector(view)
		upload, err := selector.SelectForUpload(rand.New(rand.NewPCG(1, 1)))
		testcheck.RequireNoError(t, err)
		command := newFleetDelta(view, selector.GetGoals(), feature.Version3, 0)
		testcheck.RequireNoError(t, feature.CheckCommand(command, feature.Version3))
		apply := &applier{StateMachine: newMachineWithRow(view.Nodes, command.GetFleetDelta().GetFleet()), featureVersion: feature.Version3}
		var slots record.Slots
		for number, node := range upload.Nodes[:upload.SufficientCount] {
			slots[number].Alias = node.Alias
		}
		if pieceCount, err := apply.admitVersion3Holders(&slots); err != nil || int(pieceCount) != upload.SufficientCount {
			t.Errorf("%s: the shard keeps %d pieces with error %v, expected %d", name, pieceCount, err, upload.SufficientCount)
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

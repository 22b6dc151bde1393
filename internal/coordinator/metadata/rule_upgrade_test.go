package metadata

import (
	"log/slog"
	"testing"
	"testing/synctest"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/replicationtest"
	"github.com/nimbara/nimbara/proto/shardpb"
)

type constantFleet fleet.View

func (source constantFleet) GetView() (fleet.View, <-chan struct{}) { return fleet.View(source), nil }

func TestUpgradedShardGetsItsRulesWithoutANewEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		groups := replicationtest.NewGroups(1, func(ids.GroupID) replication.StateMachine {
			return NewStateMachine(StateMachineConfig{})
		})
		shard := groups.GetTestGroup(1)
		view := fleet.View{Nodes: new(fleet.Table).WithChanges(1, []fleet.Node{{Alias: 1, ChangedAt: 1}})}
		_, err := Propose(t.Context(), shard, newOutdatedFleetDelta(view))
		testcheck.RequireNoError(t, err)
		maintainer := NewMaintainer(groups, constantFleet(view), slog.New(slog.DiscardHandler))
		go func() { _ = maintainer.Run(t.Context()) }() // It returns nil when the test ends.
		synctest.Wait()
		row, err := readRow[shardpb.FleetRow](shard.CloneStore(), fleetKey)
		if err != nil || row.GetEpoch() != 1 || row.GetTrashLifetime() == 0 {
			t.Errorf("the rules are %v with error %v, expected a trash lifetime at epoch 1", row, err)
		}
	})
}

// newOutdatedFleetDelta has the nodes of view, no effective region cap, and no rule of a version after the first.
func newOutdatedFleetDelta(view fleet.View) *shardpb.Command {
	command := newSelectorDelta(placement.NewSelector(view), 0)
	command.GetFleetDelta().Fleet = &shardpb.FleetRow{Epoch: uint64(view.Nodes.GetEpoch()), RegionCap: ids.TotalPieces}
	return command
}

func TestSyncFleetReplacesTheRulesOfVersion2WithinTheEpoch(t *testing.T) {
	groups := replicationtest.NewGroups(1, func(ids.GroupID) replication.StateMachine {
		return NewStateMachine(StateMachineConfig{})
	})
	shard := groups.GetTestGroup(1)
	view := fleettest.NewView(80, 4, 4, 4, 4, 4, 4, 4, 4, 4)
	_, err := Propose(t.Context(), shard, newOutdatedFleetDelta(view))
	testcheck.RequireNoError(t, err)
	maintainer := NewMaintainer(groups, constantFleet(view), slog.New(slog.DiscardHandler))
	testcheck.RequireNoError(t, maintainer.SyncFleet(t.Context(), 0, view.Nodes.GetEpoch()))
	row, err := readRow[shardpb.FleetRow](shard.CloneStore(), fleetKey)
	if err != nil || row.GetRegionCap() != 40 {
		t.Errorf("the rules are %v with error %v, expected a region cap of 40", row, err)
	}
}

// newSelectorDelta is newFleetDelta for the view and the rules of selector.
func newSelectorDelta(selector *placement.Selector, since fleet.Epoch) *shardpb.Command {
	return newFleetDelta(selector.GetView(), selector.GetGoals(), feature.Latest, since)
}

type variableFleet struct{ view fleet.View }

func (source *variableFleet) GetView() (fleet.View, <-chan struct{}) { return source.view, nil }

func TestShardGetsTheRulesThatAreDerivedAfterTheirEpoch(t *testing.T) {
	groups := replicationtest.NewGroups(1, func(ids.GroupID) replication.StateMachine {
		return NewStateMachine(StateMachineConfig{})
	})
	source := &variableFleet{fleettest.NewView(3000)}
	maintainer := NewMaintainer(groups, source, slog.New(slog.DiscardHandler))
	checkStoredGoals := func(goals placement.Goals) {
		t.Helper()
		testcheck.RequireNoError(t, maintainer.SyncFleet(t.Context(), 0, source.view.Nodes.GetEpoch()))
		row, err := readRow[shardpb.FleetRow](groups.GetTestGroup(1).CloneStore(), fleetKey)
		testcheck.RequireNoError(t, err)
		row.SurvivalRulesSince = 0
		if expected := newFleetDelta(source.view, goals, feature.Latest, 0).GetFleetDelta().GetFleet(); !proto.Equal(row, expected) {
			t.Fatalf("the shard has %v, expected %v", row, expected)
		}
	}
	earlierGoals := placement.NewGoals(source.view)
	checkStoredGoals(earlierGoals)
	source.view = fleettest.ModifyNodes(source.view, func(node *fleet.Node) {
		if node.Alias <= 280 {
			node.Region = fleet.RegionID(1 + node.Alias%4)
		}
	})
	if placement.NewGoals(source.view) == earlierGoals {
		t.Fatal("the new regions change no rule")
	}
	checkStoredGoals(earlierGoals)
	checkStoredGoals(*maintainer.goals.GetCurrent())
}

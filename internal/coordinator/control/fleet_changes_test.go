package control

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/proto/restorepb"
	"github.com/nimbara/nimbara/proto/securitypb"
)

// reinstateFirstNode also reloads the state.
func (f *fixture) reinstateFirstNode() {
	AddModule(f.state, TagGC, reinstatementModule{})
	f.proposeCommand(TagGC, wrapperspb.UInt32(1))
	f.reloadState()
}

func (f *fixture) proposeCommand(tag Tag, command proto.Message) {
	_, err := Propose(f.t.Context(), f.group, tag, command)
	testcheck.RequireNoError(f.t, err)
}

func (f *fixture) lockAccess() {
	f.proposeCommand(TagSecurity, &securitypb.Command{Operation: &securitypb.Command_LockAccess{LockAccess: &securitypb.AccessLock{}}})
}

func (f *fixture) recountFleet() {
	f.proposeCommand(TagIncarnation, restorepb.NewLeaseFleetCommand(fleet.NewLeaseFleet(f.getView().Nodes)))
}

func TestEachDepartureAndReinstatementRaisesTheChangeCount(t *testing.T) {
	control := newFixture(t, 3)
	disqualifyNode := func() { control.replaceFacts(fleet.Disqualified) }
	for index, changeFleet := range []func(){disqualifyNode, control.reinstateFirstNode, disqualifyNode, control.reinstateFirstNode} {
		changeFleet()
		if actual, expected := control.state.CountFleetChanges(control.getView().Nodes), 4+index; actual != expected {
			t.Errorf("the count after change %d is %d, expected %d", index, actual, expected)
		}
	}
}

func TestReinstatedNodeCountsOnlyInALeaseRecordThatIncludesIt(t *testing.T) {
	control := newFixture(t, 3)
	expectMembership := func(description string, expected bool) {
		nodes := control.getView().Nodes
		if leaseFleet, _ := control.state.GetLeaseFleet(nodes); leaseFleet.HasNode(nodes.GetNode(1)) != expected {
			t.Errorf("%s: HasNode is %t, expected %t", description, !expected, expected)
		}
	}
	control.replaceFacts(fleet.Disqualified)
	control.reinstateFirstNode()
	expectMembership("the record precedes the departure", true)
	control.replaceFacts(fleet.Disqualified)
	control.recountFleet()
	control.reinstateFirstNode()
	expectMembership("the record precedes the reinstatement", false)
	control.recountFleet()
	expectMembership("the record follows the reinstatement", true)
}

func TestNoCommandUnderTheAccessLockChangesTheFleetBaseline(t *testing.T) {
	control := newFixture(t, 3)
	lockAccess := control.lockAccess
	lockAccess()
	expected := control.state.GetFleetBaseline()
	disqualifyNode := func() { control.replaceFacts(fleet.Disqualified) }
	lowerTimeout := func() { control.expectResult(nil, newOverride("node.offline_timeout", "5s")) }
	for index, executeCommand := range []func(){
		disqualifyNode, control.recountFleet, control.reinstateFirstNode, lowerTimeout, lockAccess, disqualifyNode,
	} {
		executeCommand()
		control.reloadState()
		actual := proto.CloneOf(control.state.GetFleetBaseline())
		actual.RecountedFleets = nil // They only add conditions to the unlock.
		if actual.GetNodes().GetNodeCount() != 3 || !proto.Equal(actual, expected) {
			t.Errorf("the baseline after command %d is %v, expected %v with 3 nodes", index, actual, expected)
		}
	}

	unlock := &securitypb.UnlockAccessRequest{LockedAt: control.state.GetAccessLock().LockedAt}
	control.proposeCommand(TagSecurity, &securitypb.Command{Operation: &securitypb.Command_UnlockAccess{UnlockAccess: unlock}})
	control.reloadState()
	lockAccess()
	if nodeCount := control.state.GetFleetBaseline().GetNodes().GetNodeCount(); nodeCount != 2 {
		t.Errorf("the baseline of the next lock has %d nodes, expected 2", nodeCount)
	}
}

func TestFurtherLockAddsTheFleetOfARecountToTheBaseline(t *testing.T) {
	control := newFixture(t, 3)
	control.recountFleet()
	control.lockAccess()
	control.replaceFacts(fleet.Disqualified)
	control.lockAccess()
	control.recountFleet()
	for lockCount, expected := range [][]uint32{{3}, {3, 2}, {3, 2}} {
		control.reloadState()
		var actual []uint32
		for _, baseline := range control.state.GetFleetBaseline().ListFleets() {
			actual = append(actual, baseline.Lease.NodeCount)
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("the leases have %v nodes after %d further locks, expected %v", actual, lockCount, expected)
		}
		control.lockAccess()
	}
}

func TestBaselineHasANodeThatOnlyThePendingLeaseRecordCanHave(t *testing.T) {
	for _, hasLaterRecord := range []bool{false, true} {
		control := newFixture(t, 3)
		control.replaceFacts(fleet.Disqualified)
		control.recountFleet()
		control.reinstateFirstNode()
		control.replaceFacts(fleet.Disqualified)
		if hasLaterRecord {
			control.recountFleet()
		}
		control.reloadState()
		control.lockAccess()
		if lease := control.state.GetFleetBaseline().Lease.ToLeaseFleet(); lease.HasDeparted(1) != hasLaterRecord {
			t.Errorf("HasDeparted is %t, expected that only after a later record", !hasLaterRecord)
		}
	}
}

package fence

import (
	"errors"
	"slices"
	"testing"

	"github.com/nimbara/nimbara/proto/securitypb"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/replicationtest"
	"github.com/nimbara/nimbara/proto/clusterpb"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/restorepb"
)

const (
	localClusterID = 11
	memberAddress  = "member.test:7100"
)

func newTestFence(t *testing.T) (*Fence, *replicationtest.Group) {
	state := control.NewState()
	fence, err := New(Config{
		State:         state,
		DataDirectory: t.TempDir(),
		GetClusterID:  func() uint64 { return localClusterID },
		ListAddresses: func() []string { return nil },
		ListMembers: func() []replication.Member {
			return []replication.Member{{Name: "a", Address: memberAddress}, {Name: "b"}, {Name: "c"}}
		},
	})
	testcheck.RequireNoError(t, err)
	return fence, replicationtest.NewGroup(ids.ControlGroup, state)
}

func startIncarnation(t *testing.T, group *replicationtest.Group, incarnation *restorepb.Incarnation) {
	command := &restorepb.Command{Operation: &restorepb.Command_StartIncarnation{StartIncarnation: incarnation}}
	_, err := control.Propose(t.Context(), group, control.TagIncarnation, command)
	testcheck.RequireNoError(t, err)
}

func TestCoordinatorThatMissedAnOverrideServesOnceItCatchesUp(t *testing.T) {
	fence, group := newTestFence(t)
	fence.observePeer(&clusterpb.Identity{ClusterId: localClusterID, Incarnation: 7})
	if err := fence.CheckRequest(t.Context()); !errors.Is(err, rpcerror.ErrUnavailable) || len(fence.supersession) > 0 {
		t.Errorf("CheckRequest returned %v with %d reasons to stop, expected only a refusal",
			err, len(fence.supersession))
	}
	startIncarnation(t, group, &restorepb.Incarnation{Number: 7})
	testcheck.RequireNoError(t, fence.CheckRequest(t.Context()))
}

func joinNodes(t *testing.T, group *replicationtest.Group, nodeCount byte) (nodeIDs []ids.NodeID) {
	proposeCommand := func(command *controlpb.Command) {
		_, err := control.ProposeCore(t.Context(), group, command)
		testcheck.RequireNoError(t, err)
	}
	digest := control.DigestJoinSecret(nil)
	token := &controlpb.OperatorCommand_CreateJoinToken{CreateJoinToken: &controlpb.CreateJoinToken{Digest: digest}}
	proposeCommand(&controlpb.Command{
		Operation: &controlpb.Command_Operator{Operator: &controlpb.OperatorCommand{Operation: token}},
	})
	for index := range nodeCount {
		id := ids.NodeID{index + 1}
		join := &controlpb.JoinNode{NodeId: id[:], TokenDigest: digest, Address: "127.0.0.1:1", ObservedIp: "127.0.0.1"}
		proposeCommand(&controlpb.Command{Operation: &controlpb.Command_JoinNode{JoinNode: join}})
		nodeIDs = append(nodeIDs, id)
	}
	return nodeIDs
}

func TestHigherIncarnationOfMostNodesIsReported(t *testing.T) {
	fence, group := newTestFence(t)
	nodeIDs := joinNodes(t, group, 3)
	startIncarnation(t, group, &restorepb.Incarnation{Number: 7})
	for index, step := range []struct{ claimed, expected ids.Incarnation }{{1000, 0}, {9, 9}} {
		if err := fence.checkNodeClaim(nodeIDs[index], step.claimed); !errors.Is(err, rpcerror.ErrUnavailable) {
			t.Errorf("a heartbeat of incarnation %d returned %v, expected a refusal", step.claimed, err)
		}
		if actual := fence.GetSupersedingIncarnation(); actual != step.expected {
			t.Errorf("the superseding incarnation is %d after %d claims, expected %d", actual, index+1, step.expected)
		}
	}
	testcheck.RequireNoError(t, errors.Join(fence.checkNodeClaim(nodeIDs[2], 7), fence.CheckCurrent()))
}

func TestRestoreCallsItsPredecessorsWhileAccessIsUnlocked(t *testing.T) {
	fence, group := newTestFence(t)
	const previousAddress = "previous.test:7100"
	startIncarnation(t, group, &restorepb.Incarnation{Number: 7, PreviousAddresses: []string{previousAddress}})
	startIncarnation(t, group, &restorepb.Incarnation{Number: 8}) // An override keeps the addresses.
	expected := []exchangeTarget{{address: previousAddress, isPredecessor: true}}
	if targets := fence.listTargets(); !slices.Equal(targets, expected) {
		t.Errorf("the targets are %v, expected %v", targets, expected)
	}
	lock := &securitypb.Command_LockAccess{LockAccess: &securitypb.AccessLock{AdminName: "admin"}}
	_, err := control.Propose(t.Context(), group, control.TagSecurity, &securitypb.Command{Operation: lock})
	testcheck.RequireNoError(t, err)
	if targets := fence.listTargets(); len(targets) > 0 {
		t.Errorf("the targets are %v while access is locked, expected none", targets)
	}
}

func TestRestoreSupersedesTheDataDirectoryAsCallerAndAsCallee(t *testing.T) {
	restored := &clusterpb.Identity{ClusterId: localClusterID + 1, Incarnation: 7}
	caller, _ := newTestFence(t)
	caller.observeAnswer(memberAddress, restored)
	callee, _ := newTestFence(t)
	_, err := callee.ExchangeIdentity(t.Context(), restored)
	testcheck.RequireNoError(t, err)
	for role, fence := range map[string]*Fence{"caller": caller, "callee": callee} {
		if err := fence.CheckCurrent(); err == nil || len(fence.supersession) != 1 {
			t.Errorf("the %s has the error %v and %d reasons to stop, expected a refusal and 1",
				role, err, len(fence.supersession))
		}
	}
}

func TestRestoreDoesNotSupersedeAnEmptyDataDirectory(t *testing.T) {
	fence, _ := newTestFence(t)
	fence.config.GetClusterID = func() uint64 { return 0 }
	fence.observeAnswer(memberAddress, &clusterpb.Identity{ClusterId: localClusterID + 1, Incarnation: 7})
	if len(fence.supersession) > 0 {
		t.Errorf("the coordinator must stop because %v, expected no reason", <-fence.supersession)
	}
}

package fence

import (
	"errors"
	"slices"
	"testing"

	"google.golang.org/grpc/metadata"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/auth/pki"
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
		State:                state,
		DataDirectory:        t.TempDir(),
		GetClusterID:         func() uint64 { return localClusterID },
		ListAddresses:        func() []string { return nil },
		HasUnresolvedAddress: func(string) bool { return false },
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

func TestTrialRestoreDoesNotContactTheLiveCoordinators(t *testing.T) {
	fence, group := newTestFence(t)
	nodeID := joinNodes(t, group, 1)[0]
	group.AdvanceTime(1)
	previousAddresses := []string{"live.test:7100"}
	startIncarnation(t, group, &restorepb.Incarnation{Number: 7, PreviousAddresses: previousAddresses})

	fence.recordNodeCall(ids.NodeID{2})
	if addresses := fence.listAddresses(); len(addresses) > 0 {
		t.Errorf("the addresses are %v before any node of the backup has called, expected none", addresses)
	}
	fence.recordNodeCall(nodeID)
	if addresses := fence.listAddresses(); !slices.Equal(addresses, previousAddresses) {
		t.Errorf("the addresses are %v, expected %v", addresses, previousAddresses)
	}
}

func TestTrialRestoreAtAFormerAddressDoesNotStopTheCluster(t *testing.T) {
	fence, _ := newTestFence(t)
	restored := &clusterpb.Identity{ClusterId: localClusterID + 1, Incarnation: 7}
	fence.observeAnswer("former.test:7100", restored)
	if err := fence.CheckCurrent(); err != nil || len(fence.supersession) > 0 {
		t.Errorf("CheckCurrent returned %v with %d reasons to stop, expected neither", err, len(fence.supersession))
	}
	fence.observeAnswer(memberAddress, restored)
	if len(fence.supersession) == 0 {
		t.Error("a restore at the address of a member gave no reason to stop, expected one")
	}
}

func TestRestoreAtNewAddressesRefusesNodesUntilItCreatesAToken(t *testing.T) {
	fence, group := newTestFence(t)
	startIncarnation(t, group, &restorepb.Incarnation{Number: 7, AwaitsJoinToken: true})
	ctx := peerauth.WithPeer(t.Context(), peerauth.Peer{IsNode: true, NodeID: ids.NodeID{1}})
	if err := fence.CheckRequest(ctx); !errors.Is(err, rpcerror.ErrUnavailable) {
		t.Errorf("the request of a node returned %v, expected %v", err, rpcerror.ErrUnavailable)
	}
	joinNodes(t, group, 1)
	testcheck.RequireNoError(t, fence.CheckRequest(ctx))
}

func TestRestoreAtNewAddressesIsHiddenFromEarlierRouters(t *testing.T) {
	fence, group := newTestFence(t)
	startIncarnation(t, group, &restorepb.Incarnation{Number: 7, AwaitsJoinToken: true})
	response := &clusterpb.GetTopologyResponse{AwaitsJoinToken: true}
	testcheck.RequireNoError(t, fence.CheckTopologyRequest(t.Context(), response))
	ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs("user-agent", "nimbara/2"))
	if err := fence.CheckTopologyRequest(ctx, response); !errors.Is(err, rpcerror.ErrUnavailable) {
		t.Errorf("the request of feature version 2 returned %v, expected %v", err, rpcerror.ErrUnavailable)
	}
	joinNodes(t, group, 1)
	testcheck.RequireNoError(t, fence.CheckTopologyRequest(ctx, &clusterpb.GetTopologyResponse{}))
}

func TestUnconfirmedRestoreWithoutNodesIsHiddenFromEarlierRouters(t *testing.T) {
	type topology = clusterpb.GetTopologyResponse
	withoutFleet := &topology{HasUnconfirmedAddresses: true, LacksFleet: true}
	for role, expected := range map[pki.Role]error{
		"":                  rpcerror.ErrUnavailable, // A customer has no certificate.
		pki.RoleGateway:     rpcerror.ErrUnavailable,
		pki.RoleWorker:      rpcerror.ErrUnavailable,
		pki.RoleAdmin:       rpcerror.ErrUnavailable,
		pki.RoleCoordinator: nil,
	} {
		fence, _ := newTestFence(t)
		ctx := peerauth.WithPeer(t.Context(), peerauth.Peer{Role: role})
		testcheck.RequireNoError(t, fence.CheckTopologyRequest(ctx, withoutFleet))
		ctx = metadata.NewIncomingContext(ctx, metadata.Pairs("user-agent", "nimbara/2"))
		// A coordinator that has not loaded its control state reports neither a restore nor a missing fleet.
		testcheck.RequireNoError(t, fence.CheckTopologyRequest(ctx, &topology{}))
		if err := fence.CheckTopologyRequest(ctx, withoutFleet); !errors.Is(err, expected) {
			t.Errorf("the request of role %q and feature version 2 returned %v, expected %v", role, err, expected)
		}
		testcheck.RequireNoError(t, fence.CheckTopologyRequest(ctx, &topology{LacksFleet: true}))
		// A restore that has had its fleet stays visible in an outage of the nodes.
		testcheck.RequireNoError(t, fence.CheckTopologyRequest(ctx, &topology{HasUnconfirmedAddresses: true}))
		testcheck.RequireNoError(t, fence.CheckTopologyRequest(ctx, withoutFleet))
	}
}

func TestPossibleTrialRefusesTheCallsOfEarlierRouters(t *testing.T) {
	for _, restored := range []*restorepb.Incarnation{
		{Number: 7, AwaitsJoinToken: true}, {Number: 7, UnconfirmedAddresses: []string{memberAddress}},
	} {
		fence, group := newTestFence(t)
		startIncarnation(t, group, restored)
		for userAgent, expected := range map[string]error{"nimbara/2": rpcerror.ErrUnavailable, "nimbara/3": nil} {
			ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs("user-agent", userAgent))
			if err := fence.CheckRequest(ctx); !errors.Is(err, expected) {
				t.Errorf("incarnation %v returned %v to %s, expected %v", restored, err, userAgent, expected)
			}
		}
	}
}

func TestRestoreAtNewAddressesShowsItsIdentityOnlyToItsMembers(t *testing.T) {
	fence, group := newTestFence(t)
	startIncarnation(t, group, &restorepb.Incarnation{Number: 7, AwaitsJoinToken: true})
	for clusterID, expected := range map[uint64]error{localClusterID: nil, localClusterID + 1: rpcerror.ErrUnavailable} {
		_, err := fence.ExchangeIdentity(t.Context(), &clusterpb.Identity{ClusterId: clusterID})
		if !errors.Is(err, expected) {
			t.Errorf("the call of cluster %d returned %v, expected %v", clusterID, err, expected)
		}
	}
}

func TestEmptyCoordinatorIgnoresAnotherClusterAtAConfiguredAddress(t *testing.T) {
	fence, _ := newTestFence(t)
	fence.config.GetClusterID = func() uint64 { return 0 }
	fence.observeAnswer(memberAddress, &clusterpb.Identity{ClusterId: localClusterID + 1, Incarnation: 7})
	testcheck.RequireNoError(t, fence.CheckCurrent())
}

func TestUnconfirmedRestoreSupersedesOnlyAClusterWithOneOfItsAddresses(t *testing.T) {
	for address, expectedCount := range map[string]int{"former.test:7100": 0, memberAddress: 1} {
		fence, _ := newTestFence(t)
		_, err := fence.ExchangeIdentity(t.Context(), &clusterpb.Identity{
			ClusterId: localClusterID + 1, Incarnation: 7, UnconfirmedAddresses: []string{"new.test:7100", address},
		})
		testcheck.RequireNoError(t, err)
		if err := fence.CheckCurrent(); len(fence.supersession) != expectedCount || (err == nil) != (expectedCount == 0) {
			t.Errorf("a restore at %s gave %d reasons to stop and the error %v, expected %d",
				address, len(fence.supersession), err, expectedCount)
		}
	}
}

func TestOverrideKeepsTheUnconfirmedAddressesUntilAJoinToken(t *testing.T) {
	fence, group := newTestFence(t)
	addresses := []string{memberAddress}
	startIncarnation(t, group, &restorepb.Incarnation{Number: 7, UnconfirmedAddresses: addresses})
	startIncarnation(t, group, &restorepb.Incarnation{Number: 8})
	if actual := fence.config.State.GetIncarnationRecord().UnconfirmedAddresses; !slices.Equal(actual, addresses) {
		t.Errorf("the unconfirmed addresses are %v after an override, expected %v", actual, addresses)
	}
	joinNodes(t, group, 1)
	if actual := fence.config.State.GetIncarnationRecord().UnconfirmedAddresses; len(actual) > 0 {
		t.Errorf("the unconfirmed addresses are %v after a join token, expected none", actual)
	}
}

func TestRestoreAtAnUnresolvedAddressStopsNothing(t *testing.T) {
	fence, _ := newTestFence(t)
	fence.config.HasUnresolvedAddress = func(name string) bool { return name == "a" }
	trial := &clusterpb.Identity{
		ClusterId: localClusterID + 1, Incarnation: 7, UnconfirmedAddresses: []string{memberAddress},
	}
	fence.observeAnswer(memberAddress, trial)
	_, err := fence.ExchangeIdentity(t.Context(), trial)
	testcheck.RequireNoError(t, err)
	if err := fence.CheckCurrent(); err != nil || len(fence.supersession) > 0 {
		t.Errorf("CheckCurrent returned %v with %d reasons to stop, expected neither", err, len(fence.supersession))
	}
}

func TestOverrideKeepsTheFencingOfARestore(t *testing.T) {
	fence, group := newTestFence(t)
	addresses := []string{"live.test:7100"}
	startIncarnation(t, group, &restorepb.Incarnation{Number: 7, AwaitsJoinToken: true, PreviousAddresses: addresses})
	startIncarnation(t, group, &restorepb.Incarnation{Number: 8})
	record := fence.config.State.GetIncarnationRecord()
	if fence.checkNotTrial() == nil || !slices.Equal(record.PreviousAddresses, addresses) {
		t.Errorf("the record is %v, expected awaits_join_token and the addresses %v", record, addresses)
	}
}

func TestRestoreThatAwaitsAJoinTokenSupersedesNothing(t *testing.T) {
	fence, _ := newTestFence(t)
	_, err := fence.ExchangeIdentity(t.Context(), &clusterpb.Identity{
		ClusterId: localClusterID + 1, Incarnation: 7, AwaitsJoinToken: true,
	})
	testcheck.RequireNoError(t, err)
	if err := fence.CheckCurrent(); err != nil || len(fence.supersession) > 0 {
		t.Errorf("CheckCurrent returned %v with %d reasons to stop, expected neither", err, len(fence.supersession))
	}
}

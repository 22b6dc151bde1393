package security

import (
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/auth/masterkey"
	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/replicationtest"
	"github.com/nimbara/nimbara/proto/adminpb"
	"github.com/nimbara/nimbara/proto/controlpb"
	pb "github.com/nimbara/nimbara/proto/securitypb"
)

// rotationFixture is a service with one online node.
type rotationFixture struct {
	t       *testing.T
	service *Service
	group   *replicationtest.Group
	node    *adminpb.NodeStatus
}

func newRotationFixture(t *testing.T) rotationFixture {
	state := control.NewState()
	group := replicationtest.NewGroup(ids.ControlGroup, state)
	node := &adminpb.NodeStatus{HasHeartbeat: true}
	listNodes := func(context.Context) (*adminpb.ListNodesResponse, error) {
		return &adminpb.ListNodesResponse{ControlTime: int64(group.GetTime()), Nodes: []*adminpb.NodeStatus{node}}, nil
	}
	return rotationFixture{t, &Service{State: state, Group: group, ListNodes: listNodes}, group, node}
}

func (f rotationFixture) rotateKey(grace time.Duration) {
	_, err := f.service.RotateOrderKey(f.t.Context(), &pb.StartRotation{RequestId: rand.Text(), Grace: int64(grace)})
	testcheck.RequireNoError(f.t, err)
}

func (f rotationFixture) expectKeysAfter(delay time.Duration, current uint32, accepted ...order.Generation) {
	f.t.Helper()
	f.group.AdvanceTime(delay)
	f.service.advanceRotation(f.t.Context())
	state := f.service.State
	actualCurrent := state.GetOrderKeys().GetCurrent().GetGeneration()
	actualAccepted := slices.Sorted(maps.Keys(state.NewKeyring(masterkey.NewFixedRing([32]byte{})).GetRootKeys()))
	if actualCurrent != current || !slices.Equal(actualAccepted, accepted) {
		f.t.Fatalf("generation %d of %v is current, expected %d of %v", actualCurrent, actualAccepted, current, accepted)
	}
}

func TestOrderKeyIsActivatedOnlyOnceTheNodesHaveIt(t *testing.T) {
	f := newRotationFixture(t)
	f.rotateKey(time.Hour)
	f.node.HeartbeatAge = int64(time.Hour)
	f.expectKeysAfter(10*time.Minute, 0, 0, 1)
	f.node.HeartbeatAge = 0
	f.expectKeysAfter(time.Second, 1, 0, 1)
}

func TestSecondRotationKeepsTheGraceOfTheFirst(t *testing.T) {
	f := newRotationFixture(t)
	f.rotateKey(time.Hour)
	f.expectKeysAfter(time.Minute, 1, 0, 1)
	f.rotateKey(time.Hour)
	f.expectKeysAfter(10*time.Minute, 2, 0, 1, 2)
	f.expectKeysAfter(51*time.Minute, 2, 1, 2)

	// A grace also ends on time while the next key cannot be distributed.
	f.rotateKey(time.Hour)
	f.node.HeartbeatAge = int64(time.Hour)
	f.expectKeysAfter(10*time.Minute, 2, 2, 3)
	f.node.HeartbeatAge = 0
	f.expectKeysAfter(time.Second, 3, 2, 3)

	f.rotateKey(0)
	f.expectKeysAfter(time.Minute, 4, 2, 3, 4)
	f.expectKeysAfter(time.Second, 4, 4)
}

func TestRotationWaitsWhileManyNodesAreOffline(t *testing.T) {
	f := newRotationFixture(t)
	f.rotateKey(time.Hour)
	f.node.Record = &controlpb.NodeRecord{Facts: uint32(fleet.Offline)}
	f.expectKeysAfter(10*time.Minute, 0, 0, 1)
	f.node.Record.Facts |= uint32(fleet.Disqualified)
	f.expectKeysAfter(time.Second, 1, 0, 1)
}

func (f rotationFixture) setOfflineTimeout(timeout string) {
	overrides := &controlpb.SetSettings{Overrides: map[string]string{"node.offline_timeout": timeout}}
	f.applyOperatorCommand(
		&controlpb.OperatorCommand{Operation: &controlpb.OperatorCommand_SetSettings{SetSettings: overrides}},
	)
}

func TestLowerOfflineTimeoutShortensARotationInProgress(t *testing.T) {
	f := newRotationFixture(t)
	f.setOfflineTimeout("12h")
	f.rotateKey(time.Hour)
	f.setOfflineTimeout("10s")
	f.expectKeysAfter(19*time.Second, 0, 0, 1)
	f.expectKeysAfter(time.Second, 1, 0, 1)
}

func TestLongOfflineTimeoutDoesNotDelayARotation(t *testing.T) {
	f := newRotationFixture(t)
	f.setOfflineTimeout("12h")
	f.rotateKey(time.Hour)
	f.expectKeysAfter(time.Minute, 1, 0, 1)
}

func (f rotationFixture) applyOperatorCommand(command *controlpb.OperatorCommand) {
	_, err := control.ProposeCore(f.t.Context(), f.group,
		&controlpb.Command{Operation: &controlpb.Command_Operator{Operator: command}})
	testcheck.RequireNoError(f.t, err)
}

// joinNode creates the record of f.node, and starts rotationCount rotations of its key.
func (f rotationFixture) joinNode(rotationCount int) {
	digest := control.DigestJoinSecret([]byte("secret"))
	f.applyOperatorCommand(&controlpb.OperatorCommand{Operation: &controlpb.OperatorCommand_CreateJoinToken{
		CreateJoinToken: &controlpb.CreateJoinToken{Digest: digest},
	}})
	id := ids.NodeID{1}
	join := &controlpb.JoinNode{NodeId: id[:], TokenDigest: digest, Address: "node.test:1", ObservedIp: "10.0.0.1"}
	_, err := control.ProposeCore(f.t.Context(), f.group,
		&controlpb.Command{Operation: &controlpb.Command_JoinNode{JoinNode: join}})
	testcheck.RequireNoError(f.t, err)
	for range rotationCount {
		f.applyOperatorCommand(&controlpb.OperatorCommand{Operation: &controlpb.OperatorCommand_RotateNodeKey{
			RotateNodeKey: &controlpb.RotateNodeKey{NodeId: id[:]},
		}})
	}
}

func (f rotationFixture) expectNodeKeyAfter(delay time.Duration, facts fleet.Facts, expectedVersion uint32) {
	f.t.Helper()
	f.group.AdvanceTime(delay)
	f.node.Record = proto.CloneOf(f.service.State.GetNode(1))
	f.node.Record.Facts = uint32(facts)
	// The second call lists an outdated record, and must change nothing.
	f.service.activateNodeKeys(f.t.Context())
	f.service.activateNodeKeys(f.t.Context())
	if actual := f.service.State.GetNode(1).KeyVersion; actual != expectedVersion {
		f.t.Fatalf("the key version is %d, expected %d", actual, expectedVersion)
	}
}

func TestNodeKeyIsActivatedOnlyOnceTheNodeHasIt(t *testing.T) {
	f := newRotationFixture(t)
	f.joinNode(2)
	f.expectNodeKeyAfter(59*time.Second, 0, 1)
	f.expectNodeKeyAfter(time.Second, 0, 2)
	f.node.HeartbeatAge = int64(time.Minute)
	f.expectNodeKeyAfter(time.Minute, 0, 2)
	// The outage of the only node is a mass outage.
	f.expectNodeKeyAfter(time.Second, fleet.Offline, 2)
	f.expectNodeKeyAfter(time.Second, fleet.Offline|fleet.Disqualified, 3)
	f.expectNodeKeyAfter(time.Hour, 0, 3)
}

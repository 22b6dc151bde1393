package control

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/replication/kv"
	pb "github.com/nimbara/nimbara/proto/controlpb"
)

func TestOperatorOverridesTheRegionAndOwnerOfAToken(t *testing.T) {
	f := newFixture(t, 0)
	expectDomains := func(expectedRegion, expectedOwner string) {
		t.Helper()
		f.reloadState()
		node := f.getView().Nodes.GetNode(1)
		region := f.state.GetRegionName(node.Region)
		if region != expectedRegion || node.Owner != fleet.GetOwnerID(expectedOwner) {
			t.Fatalf("region is %q and owner %x, expected %q and %q", region, node.Owner, expectedRegion, expectedOwner)
		}
	}
	digest := DigestJoinSecret([]byte("owned"))
	f.expectResult(nil, &pb.CreateJoinToken{Digest: digest, Region: "north", Owner: "acme"})
	f.expectResult(nil, newJoin(1, digest))
	f.expectResult(controlerror.ErrNotFound, &pb.AssignNodes{Aliases: []uint32{1, 2}, Owner: new("other")})
	f.expectResult(rpcerror.ErrInvalidArgument, &pb.AssignNodes{Aliases: []uint32{1}, Owner: new("not a name")})
	expectDomains("north", "acme")
	f.expectResult(nil, &pb.AssignNodes{Aliases: []uint32{1}, Region: new("south")})
	expectDomains("south", "acme")
	f.expectResult(nil, &pb.AssignNodes{Aliases: []uint32{1}, Region: new(""), Owner: new("")})
	expectDomains(DefaultRegion, "")
}

func TestLongOutagePassesEveryGraceAndAReturnClearsThem(t *testing.T) {
	f := newFixture(t, 1)
	aliases := []uint32{1}
	passGrace := &pb.UpdateLiveness{BeyondGrace: aliases, BeyondBackgroundGrace: aliases, BeyondRetention: aliases}
	f.expectResult(nil, &pb.UpdateLiveness{Offline: aliases})
	f.expectResult(nil, passGrace)
	f.expectFacts(1, fleet.Offline)
	f.group.AdvanceTime(24 * time.Hour)
	f.expectResult(nil, passGrace)
	f.expectFacts(1, fleet.OfflineBeyondEveryGrace)
	f.expectResult(nil, &pb.UpdateLiveness{Online: aliases})
	f.expectFacts(1, 0)
}

func TestNodesShareASubnetByEitherOfTheirAddresses(t *testing.T) {
	f := newFixture(t, 0)
	for index, addresses := range [][2]string{
		{"192.0.2.1:1", "10.0.1.1"}, {"192.0.2.2:1", "10.0.2.1"}, {"198.51.100.1:1", "10.0.3.1"}, {"203.0.113.1:1", "10.0.3.2"},
	} {
		join := newJoin(index+1, testDigest)
		join.Address = addresses[0]
		join.ObservedIp = addresses[1]
		f.expectResult(nil, join)
	}
	checkSubnets := func(description string, expectedShared bool) {
		t.Helper()
		nodes := f.getView().Nodes
		if isShared := nodes.GetNode(1).Subnet == nodes.GetNode(2).Subnet; isShared != expectedShared {
			t.Errorf("%s: aliases 1 and 2 share a subnet: %t, expected %t", description, isShared, expectedShared)
		}
		if nodes.GetNode(3).Subnet != nodes.GetNode(4).Subnet {
			t.Errorf("%s: the nodes that connect from one subnet have two", description)
		}
	}
	checkSubnets("after the joins", true)
	f.expectResult(nil, &pb.AssignNodes{Aliases: []uint32{1}, Region: new("north")})
	checkSubnets("after an assignment", true)
	f.expectResult(nil,
		&pb.ChangeNodeAddress{Alias: 1, ExpectedVersion: 1, Address: "10.0.1.1:1", ObservedIp: "10.0.1.1"})
	checkSubnets("after a change of address", false)
}

func TestSharedServingSubnetsDoNotHideASharedSource(t *testing.T) {
	f := newFixture(t, 0)
	for index, address := range []string{"192.0.2.1:1", "192.0.2.2:1", "203.0.113.1:1", "203.0.113.2:1"} {
		join := newJoin(index+1, testDigest)
		join.Address = address
		join.ObservedIp = "10.0.1.1"
		f.expectResult(nil, join)
	}
	nodes := f.getView().Nodes
	for node := range nodes.AllNodes() {
		if expected := nodes.GetNode(1).Subnet; node.Subnet != expected {
			t.Errorf("alias %d has subnet %x, expected %x", node.Alias, node.Subnet, expected)
		}
	}
}

func TestSubnetsFollowADisqualificationAndItsReversal(t *testing.T) {
	f := newFixture(t, 0)
	f.state = NewState()
	AddModule(f.state, TagAudit, reinstatementModule{})
	f.group.Reload(f.state)
	for index, sourceIP := range []string{"10.0.1.1", "10.0.2.1"} {
		join := newJoin(index+1, testDigest)
		join.Address = fmt.Sprint("192.0.2.1:", index+1)
		join.ObservedIp = sourceIP
		f.expectResult(nil, join)
	}
	isShared := func() bool { return f.getView().Nodes.GetNode(1).Subnet == f.getView().Nodes.GetNode(2).Subnet }
	f.expectResult(nil, &pb.UpdateLiveness{Offline: []uint32{1}})
	f.expectResult(nil, &pb.RetireNodes{Aliases: []uint32{1}})
	if isShared() {
		t.Error("a retired node still connects two subnets")
	}
	if _, err := Propose(t.Context(), f.group, TagAudit, wrapperspb.UInt32(1)); err != nil || !isShared() {
		t.Errorf("the reinstatement returned %v, expected nil and one subnet for both nodes", err)
	}
}

func TestSubnetsSeparateWhenTheConnectingNodeHasExited(t *testing.T) {
	f := newFixture(t, 0)
	for index, addresses := range [][2]string{
		{"10.0.1.1:1", "10.0.1.1"}, {"10.0.1.2:1", "10.0.2.1"}, {"10.0.1.3:1", "10.0.3.1"}, {"10.0.2.2:1", "10.0.2.2"},
		{"10.0.1.5:1", "10.0.1.5"},
	} {
		join := newJoin(index+1, testDigest)
		join.Address = addresses[0]
		join.ObservedIp = addresses[1]
		f.expectResult(nil, join)
	}
	isShared := func() bool { return f.getView().Nodes.GetNode(1).Subnet == f.getView().Nodes.GetNode(2).Subnet }
	f.expectResult(nil, &pb.RequestExit{Alias: 3})
	if !isShared() {
		t.Error("aliases 1 and 2 have two subnets while the serving subnet of alias 2 has more nodes than its source, expected one")
	}
	f.expectResult(nil, &pb.MarkExited{Alias: 3, MinScanEpoch: f.state.GetNode(3).ExitEpoch})
	if isShared() {
		t.Error("aliases 1 and 2 share a subnet after the exit of alias 3, expected two")
	}
}

// reinstatementModule ends the disqualification of the alias in its command.
type reinstatementModule struct{}

func (reinstatementModule) Load(kv.Reader) error { return nil }

func (reinstatementModule) Apply(change *Change, command *wrapperspb.UInt32Value) (any, error) {
	change.ClearDisqualification(ids.NodeAlias(command.Value))
	return nil, nil
}

package control

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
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

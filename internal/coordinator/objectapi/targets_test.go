package objectapi

import (
	"context"
	"slices"
	"testing"

	"github.com/nimbara/nimbara/internal/auth/masterkey"
	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

func newNamedGatewayContext(t *testing.T, name string) context.Context {
	return peerauth.WithPeer(t.Context(), peerauth.Peer{Role: pki.RoleGateway, Name: name})
}

func (f *fixture) selectTargets(ctx context.Context, group uint64, suspectedRegions ...uint32) []uint32 {
	begun, err := f.BeginSegment(ctx, &metadatapb.BeginSegmentRequest{
		BucketId: 1, Key: "key", MaxSize: 2000, TargetGroup: group, SuspectedRegions: suspectedRegions,
	})
	f.expectError(err, nil)
	return begun.GetOrders().GetAliases()
}

func (f *fixture) countRegionTargets(aliases []uint32, region fleet.RegionID) (count int) {
	for _, alias := range aliases {
		if f.nodes.GetNode(ids.NodeAlias(alias)).Region == region {
			count++
		}
	}
	return count
}

func TestOnlyOneGroupOfOneGatewaySharesTargets(t *testing.T) {
	first, second := newFixture(t, 1400), newFixture(t, 1400)
	gateway := newNamedGatewayContext(t, "gateway")
	expected := first.selectTargets(gateway, 1)
	if actual := second.selectTargets(gateway, 1); !slices.Equal(actual, expected) {
		t.Errorf("another coordinator selected %v, expected %v", actual, expected)
	}
	second.tickets = newTicketSigner(masterkey.NewFixedRing([32]byte{1}), nil)
	for name, pair := range map[string][2][]uint32{
		"another group":      {expected, first.selectTargets(gateway, 2)},
		"another gateway":    {expected, first.selectTargets(newNamedGatewayContext(t, "other"), 1)},
		"another master key": {expected, second.selectTargets(gateway, 1)},
		"no group":           {first.selectTargets(gateway, 0), first.selectTargets(gateway, 0)},
		"a customer":         {first.selectTargets(t.Context(), 1), first.selectTargets(t.Context(), 1)},
	} {
		if slices.Equal(pair[0], pair[1]) {
			t.Errorf("%s got the same nodes %v, expected others", name, pair[0])
		}
	}
}

func TestTargetGroupsCoverTheFleetEvenly(t *testing.T) {
	const nodeCount, expectedCount = 700, 400
	f := newFixture(t, nodeCount)
	counts := make([]int, nodeCount)
	for group := range uint64(expectedCount * nodeCount / ids.TotalPieces) {
		for _, alias := range f.selectTargets(newNamedGatewayContext(t, "gateway"), group+1) {
			counts[alias-1]++
		}
	}
	// The bounds are 6 standard deviations from expectedCount.
	if minCount, maxCount := slices.Min(counts), slices.Max(counts); minCount < 287 || maxCount > 513 {
		t.Errorf("the nodes were in %d to %d groups, expected about %d", minCount, maxCount, expectedCount)
	}
}

func TestSuspectedRegionsAreAvoidedWhileTheOthersSuffice(t *testing.T) {
	f := newFixture(t, 140)
	gateway := newNamedGatewayContext(t, "gateway")
	for name, test := range map[string]struct {
		targets   []uint32
		isAvoided bool
	}{
		"one region":    {f.selectTargets(gateway, 0, 3), true},
		"three regions": {f.selectTargets(gateway, 0, 1, 2, 3), false},
		"a customer":    {f.selectTargets(t.Context(), 0, 3), false},
	} {
		count := f.countRegionTargets(test.targets, 3)
		if len(test.targets) != ids.TotalPieces || (count == 0) != test.isAvoided {
			t.Errorf("%s: %d of %d targets are in the region, expected none: %t", name, count, len(test.targets), test.isAvoided)
		}
	}
}

func TestReplacementsUseSuspectedRegionsLast(t *testing.T) {
	f := newFixture(t, 700)
	for suspectedCount, expectedUsefulCount := range map[uint32]int{1: 80, 2: 70} {
		begun := f.beginSegment()
		request := &metadatapb.SelectMoreNodesRequest{BucketId: 1, Key: "key", Ticket: begun.GetTicket()}
		for region := range suspectedCount {
			request.SuspectedRegions = append(request.SuspectedRegions, region)
		}
		isUseful := func(alias uint32) bool { return uint32(f.nodes.GetNode(ids.NodeAlias(alias)).Region) >= suspectedCount }
		for number, alias := range begun.GetOrders().GetAliases() {
			if isUseful(alias) {
				request.HolderAliases = append(request.HolderAliases, alias)
			} else {
				request.PieceNumbers = append(request.PieceNumbers, byte(number))
			}
		}
		response, err := f.SelectMoreNodes(t.Context(), request)
		f.expectError(err, nil)
		targets := slices.Concat(request.HolderAliases, response.GetOrders().GetAliases())
		totalCount := len(targets)
		usefulCount := len(slices.DeleteFunc(targets, func(alias uint32) bool { return !isUseful(alias) }))
		if totalCount != ids.TotalPieces || usefulCount < expectedUsefulCount {
			t.Errorf("%d of %d targets are outside %d suspected regions, expected %d of %d",
				usefulCount, totalCount, suspectedCount, expectedUsefulCount, ids.TotalPieces)
		}
	}
}

func TestOnlyASegmentWithAStoredRejectionCanBeReadBack(t *testing.T) {
	f := newFixture(t, 140)
	readBack := func(uploaded *metadatapb.UploadedSegment) (*metadatapb.GetSegmentResponse, error) {
		return f.GetRejectedSegment(t.Context(), &metadatapb.GetRejectedSegmentRequest{BucketId: 1, Key: "key", Segment: uploaded})
	}
	committed := f.storePieces(f.beginSegment(), 0, 60)
	f.commitObject(newCommit(committed))
	_, err := readBack(committed)
	f.expectError(err, objecterror.ErrSegmentNotFound)

	uploaded := f.storePieces(f.beginSegment(), 0, 60)
	_, err = readBack(uploaded)
	f.expectError(err, objecterror.ErrSegmentNotFound)

	var drained []fleet.Node
	for _, alias := range uploaded.Receipts.Aliases[:40] {
		node := *f.nodes.GetNode(ids.NodeAlias(alias))
		node.Facts = fleet.Exiting
		node.ChangedAt = 2
		drained = append(drained, node)
	}
	f.nodes = f.nodes.WithChanges(2, drained)
	_, err = f.CommitObject(t.Context(), newCommit(uploaded))
	f.expectError(err, objecterror.ErrTooFewPieces)
	response, err := readBack(uploaded)
	f.expectError(err, nil)
	if actual := response.GetSegment().GetOrders().GetAliases(); !slices.Equal(actual, uploaded.Receipts.Aliases) {
		t.Errorf("the orders are for nodes %v, expected %v", actual, uploaded.Receipts.Aliases)
	}
}

package objectapi

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
)

func TestInvalidReceiptsThatBreakTheRegionRuleLeaveTheTicketUsable(t *testing.T) {
	f := newFixture(t, 140)
	complete := f.storePieces(f.beginSegment(), 0, ids.TotalPieces)
	getRegion := func(alias uint32) fleet.RegionID { return f.nodes.GetNode(ids.NodeAlias(alias)).Region }
	pieceCounts := map[fleet.RegionID]int{}
	var largestRegion fleet.RegionID
	for _, alias := range complete.Receipts.Aliases {
		pieceCounts[getRegion(alias)]++
		if pieceCounts[getRegion(alias)] > pieceCounts[largestRegion] {
			largestRegion = getRegion(alias)
		}
	}
	forged := proto.CloneOf(complete)
	validCount := ids.TotalPieces
	for index, alias := range forged.Receipts.Aliases {
		if getRegion(alias) != largestRegion && validCount > ids.MinimumCommitPieces {
			forged.Receipts.Macs[index*order.MACSize] ^= 1
			validCount--
		}
	}
	_, err := f.CommitObject(t.Context(), newCommit(forged))
	f.expectError(err, objecterror.ErrTooFewPieces)
	if pieceCount := f.commitObject(newCommit(complete)).GetPieceCount(); pieceCount != ids.TotalPieces {
		t.Errorf("the second commit kept %d pieces, expected %d", pieceCount, ids.TotalPieces)
	}
}

func TestNodeWithInvalidReceiptIsLoggedOncePerInterval(t *testing.T) {
	f := newFixture(t, 140)
	var output strings.Builder
	f.config.Logger = slog.New(slog.NewTextHandler(&output, nil))
	f.commitObject(newCommit(f.storePieces(f.beginSegment(), 0, 60)))
	var faultyAliases []uint32
	for range 2 {
		uploaded := f.storePieces(f.beginSegment(), 0, 60)
		uploaded.Receipts.Macs[0] ^= 1
		faultyAliases = append(faultyAliases, uploaded.Receipts.Aliases[0])
		f.commitObject(newCommit(uploaded))
	}
	expected := fmt.Sprintf("node_ids=[%s] account=1", f.nodes.GetNode(ids.NodeAlias(faultyAliases[0])).ID)
	if actual := output.String(); strings.Count(actual, "\n") != 1 || !strings.Contains(actual, expected) {
		t.Fatalf("log is %q, expected one line with %q", actual, expected)
	}
}

var errStillSelected = errors.New("the node is still an upload target")

// commitWithFaultyNode commits uploads in which one node returns only invalid receipts.
func (f *fixture) commitWithFaultyNode(ctx context.Context, invalidReceiptLimit int) error {
	faultyAlias := f.beginSegment().GetOrders().GetAliases()[0]
	invalidCount := 0
	for range 1000 {
		uploaded := f.storePieces(f.beginSegment(), 0, ids.TotalPieces)
		if index := slices.Index(uploaded.Receipts.Aliases, faultyAlias); index >= 0 {
			if invalidCount == invalidReceiptLimit {
				return fmt.Errorf("after %d invalid receipts: %w", invalidCount, errStillSelected)
			}
			uploaded.Receipts.Macs[index*order.MACSize] ^= 1
			invalidCount++
		}
		if _, err := f.CommitObject(ctx, newCommit(uploaded)); err != nil {
			return err
		}
	}
	return nil
}

func newGatewayContext(t *testing.T) context.Context {
	var gateway peerauth.Peer
	gateway.Role = pki.RoleGateway
	return peerauth.WithPeer(t.Context(), gateway)
}

func TestNodeThatGivesAGatewayAnInvalidReceiptStopsReceivingUploads(t *testing.T) {
	testcheck.RequireNoError(t, newFixture(t, 140).commitWithFaultyNode(newGatewayContext(t), 1))
}

func TestNodeThatGivesOnlyCustomersInvalidReceiptsStopsReceivingUploads(t *testing.T) {
	testcheck.RequireNoError(t, newFixture(t, 140).commitWithFaultyNode(t.Context(), 1))
}

func TestCustomersInvalidReceiptsExcludeNoNodeForOthers(t *testing.T) {
	f := newFixture(t, 140)
	uploaded := f.storePieces(f.beginSegment(), 0, ids.TotalPieces)
	clear(uploaded.Receipts.Macs)
	_, err := f.CommitObject(t.Context(), newCommit(uploaded))
	f.expectError(err, objecterror.ErrTooFewPieces)
	const account, otherAccount = 1, 2
	selector := f.selectors.getWholeFleet()
	if f.restrictSelector(t.Context(), account, selector) == selector {
		t.Error("the account excludes no node, expected some")
	}
	if f.restrictSelector(t.Context(), otherAccount, selector) != selector || f.restrictSelector(newGatewayContext(t), account, selector) != selector {
		t.Error("nodes are excluded for another account or a gateway, expected none")
	}
}

func TestExclusionsAreBoundedInNumberAndTime(t *testing.T) {
	const nodeCount = 140
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, nodeCount)
		uploaded := f.storePieces(f.beginSegment(), 0, ids.TotalPieces)
		clear(uploaded.Receipts.Macs)
		_, err := f.CommitObject(newGatewayContext(t), newCommit(uploaded))
		f.expectError(err, objecterror.ErrTooFewPieces)
		for _, expectedCount := range []int{nodeCount - nodeCount/maxExcludedShareDivisor, nodeCount} {
			targets := map[uint32]bool{}
			for range 100 {
				for _, alias := range f.beginSegment().GetOrders().GetAliases() {
					targets[alias] = true
				}
			}
			if len(targets) != expectedCount {
				t.Errorf("%d nodes are upload targets, expected %d", len(targets), expectedCount)
			}
			time.Sleep(exclusionDuration)
		}
	})
}

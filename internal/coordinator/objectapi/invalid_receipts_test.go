package objectapi

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/auth/order"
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

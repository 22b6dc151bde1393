package audit

import (
	"slices"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coding/bloom"
	"github.com/nimbara/nimbara/internal/coordinator/checker"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/rpc/piecelist"
	"github.com/nimbara/nimbara/proto/auditpb"
	"github.com/nimbara/nimbara/proto/nodepb"
)

func TestComparisonOmitsPiecesThatWereUnlistedAfterItsScan(t *testing.T) {
	h := newHarness(t, 4*testShardCount)
	_, held := h.listPieces(subject)
	held = slices.DeleteFunc(held, func(piece ids.PieceID) bool { return piece.Segment.Shard() != 0 })
	request := &auditpb.ComparePiecesRequest{Alias: uint32(subject), Filter: &nodepb.FindMissingPiecesRequest{}}
	request.Filter.Seed, request.Filter.HashCount, request.Filter.Bits = bloom.New(1, 1, 1e-4).Encode()
	_, err := h.shards.ComparePieces(t.Context(), request)
	testcheck.RequireNoError(t, err)
	pass := h.shards.Comparator.BeginScan(checker.Scan{})
	var holders record.Holders
	store := h.groups.GetTestGroup(ids.ShardID(0).Group()).CloneStore()
	testcheck.RequireNoError(t, metadata.ScanSegments(store, func(segment record.View) error {
		segment.ReadHolders(&holders)
		pass.ObserveSegment(segment, holders.GetAliases())
		return nil
	}))
	pass.Complete()

	h.deleteSegment(held[0].Segment)
	repaired := h.getSegment(held[1].Segment)
	repaired.Slots[held[1].Number].Alias = testNodeCount + 1
	h.putSegment(repaired)
	testcheck.RequireNoError(t, h.reportDamage(held[2:3]))
	response, err := h.shards.ComparePieces(t.Context(), request)
	testcheck.RequireNoError(t, err)
	if actual := piecelist.ParsePieceIDs(response.PieceIds); !slices.Equal(actual, held[3:]) {
		t.Fatalf("the missing pieces are %v, expected %v", actual, held[3:])
	}
}

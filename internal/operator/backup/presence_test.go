package backup

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/operator/verify"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/proto/restorepb"
)

func TestOnlyThePiecesThatANodeDoesNotListAreRead(t *testing.T) {
	const shardCount, segmentCount, pieceSize, absentIndex = 5, 50, 4096, 27
	node, config := startSingleNode(t)
	var batch []record.View
	for index := range segmentCount {
		id := ids.SegmentID{1: byte(index * shardCount / segmentCount), 2: byte(index)}
		put := node.NewSegmentPut(t, id, pieceSize)
		if index != absentIndex {
			node.StorePieces(t, put)
		}
		segment := record.Segment{ID: id, ShareSize: put.ShareSize, PlaintextSize: 1, PieceSize: uint32(len(put.Data)), Root: put.Root}
		segment.Slots[put.Order.Piece.Number].Alias = 1
		stored, err := encodeView(&segment)
		testcheck.RequireNoError(t, err)
		batch = append(batch, stored)
	}
	var receivedSize atomic.Int64
	config.Pool = piecerpc.NewPool(piecerpc.PoolConfig{ReceivedSize: &receivedSize})
	defer config.Pool.Close()

	var actual []verify.Defects
	pieceCounts, err := newAdopter(nil, config, &restorepb.Progress{}).findDefects(t.Context(), batch,
		func(_ context.Context, defects []verify.Defects) error {
			actual = append(actual, defects...)
			return nil
		})
	testcheck.RequireNoError(t, err)
	expectedCounts := slices.Repeat([]int{1}, segmentCount)
	expectedCounts[absentIndex] = 0
	if !slices.Equal(pieceCounts, expectedCounts) || len(actual) != 1 || len(actual[0].Invalid) != 1 {
		t.Errorf("findDefects returned %v and %d defects, expected %v and 1 invalid piece", pieceCounts, len(actual), expectedCounts)
	}
	if limit := int64(segmentCount * pieceSize / 10); receivedSize.Load() > limit {
		t.Errorf("the node sent %d bytes, expected at most %d", receivedSize.Load(), limit)
	}
}

func TestOfferOfALostSlotNeedsNoOtherPiece(t *testing.T) {
	segment := record.Segment{ShareSize: 1, PlaintextSize: 1, PieceSize: 1}
	for number := range segment.Slots {
		segment.Slots[number] = record.Slot{Alias: ids.NodeAlias(number + 1), Lost: number == 0}
	}
	stored, err := encodeView(&segment)
	testcheck.RequireNoError(t, err)
	offers := segmentOffers{stored: stored}
	offers.addOffers(1, []ids.PieceNumber{0})
	offers.addOffers(6, []ids.PieceNumber{9})
	if actual, expected := *offers.selectContestedSlots(), (slotSet{5: true, 9: true}); actual != expected {
		t.Errorf("the contested slots are %v, expected %v", actual, expected)
	}
}

func TestResumedRunListsOnlyTheNodesThatBothPartsCovered(t *testing.T) {
	config := verify.Config{Cluster: emptyCluster{}}
	first := newAdopter(nil, config, &restorepb.Progress{Incarnation: &restorepb.Incarnation{}, UnlistedAliases: []uint32{1, 2, 3, 4}})
	first.deferNode(2)
	first.listErrors[3] = net.ErrClosed
	// Another run has marked unread pieces of node 4 since, and node 5 has rejoined.
	second := newAdopter(nil, config, &restorepb.Progress{
		Incarnation: &restorepb.Incarnation{UnreadAliases: []uint32{4}}, UnlistedAliases: []uint32{1, 2, 3, 4, 5},
	})
	second.resumeFrom(new(first.getCheckpoint().(reconciliationCheckpoint)))
	if actual := second.listCompleteAliases(); !slices.Equal(actual, []uint32{1}) {
		t.Errorf("the complete nodes are %v, expected only 1", actual)
	}
}

package backup

import (
	"bytes"
	"testing"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/operator/verify"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc/piecetest"
	"github.com/nimbara/nimbara/proto/restorepb"
)

func TestSecondPiecesAreCopiedIfOnlyTheyMakeASegmentRecoverable(t *testing.T) {
	const holderCount, spareCount = 20, ids.RequiredPieces - 20
	encoded, err := segment.Encode(segment.Key{}, ids.SegmentID{}, make([]byte, 200_000))
	testcheck.RequireNoError(t, err)
	stored := record.Segment{ShareSize: segment.ShareSize, PlaintextSize: 1, PieceSize: uint32(len(encoded.Pieces[0].Data)), Root: encoded.Root}
	keys := order.NewKeyring(order.RootKey{})
	var nodes []fleet.Node
	servers := map[ids.NodeAlias]*piecetest.Node{}
	for alias := ids.NodeAlias(1); alias <= holderCount+spareCount; alias++ {
		servers[alias] = piecetest.StartNode(t, piecetest.Config{Keys: keys})
		nodes = append(nodes, fleet.Node{Alias: alias, ID: servers[alias].ID, Address: servers[alias].Address})
	}
	for index, piece := range encoded.Pieces[:ids.RequiredPieces] {
		alias := ids.NodeAlias(index%holderCount + 1)
		servers[alias].StorePiece(ids.PieceID{Number: piece.Number}, piece.Data, piece.Path)
		if index < holderCount {
			stored.Slots[index].Alias = alias
		}
	}
	view, err := encodeView(&stored)
	testcheck.RequireNoError(t, err)
	offers := segmentOffers{stored: view}
	for index := holderCount; index < ids.RequiredPieces; index++ {
		offers.addOffers(ids.NodeAlias(index%holderCount+1), []ids.PieceNumber{ids.PieceNumber(index)})
	}
	table := new(fleet.Table).WithChanges(1, nodes)
	pool := piecerpc.NewPool(piecerpc.PoolConfig{})
	defer pool.Close()
	run := newAdopter(nil, verify.Config{Cluster: constantCluster{fleet.View{Nodes: table}, keys}, Pool: pool}, &restorepb.Progress{})

	plan := offers.matchPieces(nil, table)
	run.copySurplusPieces(t.Context(), plan, table)
	for _, piece := range encoded.Pieces[:ids.RequiredPieces] {
		holder := servers[plan.segment.Slots[piece.Number].Alias]
		if holder == nil {
			t.Fatalf("piece %d has no slot", piece.Number)
		}
		if copied, _ := holder.LoadPiece(ids.PieceID{Number: piece.Number}); !bytes.Equal(copied.Data, piece.Data) {
			t.Errorf("the holder of piece %d lacks it", piece.Number)
		}
	}
	if surplus := plan.listSurplusPieces(table); len(surplus) > 0 || len(plan.adoptions) != spareCount {
		t.Errorf("%d adoptions left %d pieces to copy, expected %d and 0", len(plan.adoptions), len(surplus), spareCount)
	}
}

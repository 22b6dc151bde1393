package backup

import (
	"context"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/node/storagenode/nodetest"
	"github.com/nimbara/nimbara/internal/operator/verify"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc/piecetest"
)

// constantCluster implements verify.Cluster.
type constantCluster struct {
	view fleet.View
	keys *order.Keyring
}

func (cluster constantCluster) GetView() (fleet.View, <-chan struct{}) { return cluster.view, nil }
func (cluster constantCluster) GetKeyring() *order.Keyring             { return cluster.keys }
func (constantCluster) GetControlTime() clustertime.Time               { return nodetest.StartTime }

func TestOnlyAListedPieceWithAnOfferedReplacementIsReadWhole(t *testing.T) {
	keys := order.NewKeyring(order.RootKey{})
	holder := piecetest.StartNode(t, piecetest.Config{Keys: keys})
	nodes := new(fleet.Table).WithChanges(1, []fleet.Node{{Alias: 1, ID: holder.ID, Address: holder.Address}})
	pool := piecerpc.NewPool(piecerpc.PoolConfig{})
	t.Cleanup(pool.Close)
	config := verify.Config{
		Cluster: constantCluster{fleet.View{Nodes: nodes}, keys}, Pool: pool, NodeTimeout: time.Minute, FirstShareOnly: true,
	}

	encoded, err := segment.Encode(segment.Key{}, ids.SegmentID{}, make([]byte, 4<<20))
	testcheck.RequireNoError(t, err)
	piece := encoded.Pieces[0]
	holder.StorePiece(ids.PieceID{}, piece.Data, piece.Path)
	corrupted, _ := holder.LoadPiece(ids.PieceID{})
	corrupted.Data[len(corrupted.Data)-1]++
	stored := record.Segment{
		ShareSize: segment.ShareSize, PlaintextSize: 1, PieceSize: uint32(len(piece.Data)), Root: encoded.Root,
	}
	stored.Slots[0].Alias = 1
	row, err := stored.Encode()
	testcheck.RequireNoError(t, err)
	view, err := record.NewView(stored.ID, row)
	testcheck.RequireNoError(t, err)

	for offeredNumber, expected := range map[ids.PieceNumber]defect{0: defectInvalid, 1: defectNone} {
		offers := segmentOffers{stored: view}
		offers.addOffers(2, []ids.PieceNumber{offeredNumber})
		actual := defectUnread
		testcheck.RequireNoError(t, verifyOffers(t.Context(), config,
			func(_ context.Context, visit func([]segmentOffers) error) error {
				return visit([]segmentOffers{offers})
			},
			func(_ context.Context, _ []segmentOffers, defects map[heldPiece]defect) error {
				actual = defects[getHeldPiece(view, 0)]
				return nil
			}))
		if actual != expected {
			t.Errorf("piece 0 has defect %d beside an offer of piece %d, expected %d", actual, offeredNumber, expected)
		}
	}
}

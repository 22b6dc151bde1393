package backup

import (
	"context"
	"slices"
	"testing"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/node/storagenode"
	"github.com/nimbara/nimbara/internal/node/storagenode/nodetest"
	"github.com/nimbara/nimbara/internal/operator/verify"
	"github.com/nimbara/nimbara/internal/rpc/piecelist"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

// singleNodeCluster implements verify.Cluster with a real node of alias 1.
type singleNodeCluster struct {
	network *nodetest.Network
	node    *nodetest.Node
}

func (cluster singleNodeCluster) GetKeyring() *order.Keyring { return cluster.network.Keyring }
func (singleNodeCluster) GetControlTime() clustertime.Time   { return nodetest.StartTime }

func (cluster singleNodeCluster) GetView() (fleet.View, <-chan struct{}) {
	node := fleet.Node{Alias: 1, ID: cluster.node.ID, Address: cluster.node.Address, KeyVersion: 1}
	return fleet.View{Nodes: new(fleet.Table).WithChanges(1, []fleet.Node{node})}, nil
}

func startSingleNode(t *testing.T) (*nodetest.Node, verify.Config) {
	network := nodetest.NewNetwork(t, 1)
	node := network.InitNode(t)
	node.Start(t, storagenode.Options{})
	node.WaitForKeys(t)
	pool := piecerpc.NewPool(piecerpc.PoolConfig{})
	t.Cleanup(pool.Close)
	return node, verify.Config{Cluster: singleNodeCluster{network, node}, Pool: pool, FirstShareOnly: true}
}

func TestListingYieldsTheRecentPiecesOfKnownSegmentsAcrossPages(t *testing.T) {
	node, config := startSingleNode(t)
	list := &listing{config: &config, alias: 1}
	var puts []piecerpc.PutItem
	var known, expected, actual []ids.SegmentID
	for index := range 3 * piecelist.PageLength {
		id := ids.SegmentID{2: byte(index >> 8), 3: byte(index)}
		put := node.NewSegmentPut(t, id, 100)
		list.minDeadline = put.Order.CommitDeadline
		isOld, isKnown := index%7 == 0, index%3 != 0
		if isOld {
			put.Order.CommitDeadline--
			put.Order = node.SignOrder(put.Order)
		}
		puts = append(puts, put)
		if isKnown {
			known = append(known, id)
		}
		if isKnown && !isOld {
			expected = append(expected, id)
		}
	}
	for batch := range slices.Chunk(puts, piecerpc.MaxItems) {
		node.StorePieces(t, batch...)
	}
	err := list.visitEntries(t.Context(), known, func(index int, entry piecelist.Entry) {
		if entry.Segment != known[index] {
			t.Errorf("entry %s has index %d, which is that of %s", entry.Segment, index, known[index])
		}
		actual = append(actual, entry.Segment)
	})
	if err != nil || list.pageCount != 3 || !slices.Equal(actual, expected) {
		t.Errorf("%d pages had %d segments and error %v, expected 3 with %d",
			list.pageCount, len(actual), err, len(expected))
	}
}

func TestOnlyAPieceUnderTheSegmentsRootIsAdopted(t *testing.T) {
	node, config := startSingleNode(t)
	put := node.NewPut(t, 100)
	node.StorePieces(t, put)
	for root, expectedCount := range map[ids.Hash]int{put.Root: 1, {1}: 0} {
		segment := record.Segment{
			ShareSize:     put.ShareSize,
			PlaintextSize: 100,
			PieceSize:     uint32(len(put.Data)),
			Root:          root,
		}
		encoded, err := segment.Encode()
		testcheck.RequireNoError(t, err)
		stored, err := record.NewView(put.Order.Piece.Segment, encoded)
		testcheck.RequireNoError(t, err)

		source := func(ctx context.Context, visit func([]segmentOffers) error) error {
			return visit(collectOffers(ctx, []record.View{stored}, []*listing{{config: &config, alias: 1}}, concurrentListings))
		}
		view, _ := config.Cluster.GetView()
		adoptedCount := -1
		err = verifyOffers(
			t.Context(),
			config,
			source,
			func(_ context.Context, batch []segmentOffers, defects map[heldPiece]defect) error {
				adoptedCount = len(batch[0].matchPieces(defects, view.Nodes).adoptions)
				return nil
			},
		)
		if err != nil || adoptedCount != expectedCount {
			t.Errorf("%d pieces were adopted under root %s with error %v, expected %d",
				adoptedCount, root, err, expectedCount)
		}
	}
}

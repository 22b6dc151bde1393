package nodetest

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/base/localport"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/node/storagenode"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

const (
	// CommitDeadline is the commit deadline of the orders of NewPut.
	CommitDeadline = clustertime.Time(1000)
	orderLifetime  = time.Hour
	// pieceNumber is a parity piece.
	pieceNumber = 40
)

// Node is an initialized data directory, and a client of the node that runs in it.
type Node struct {
	piecerpc.Node
	DataDirectory string
	Network       *Network
	pool          *piecerpc.Pool
}

// FindFreeAddress returns a loopback address that is reserved until the test ends.
func FindFreeAddress(t testing.TB) string {
	t.Helper()
	lockFile, err := localport.OpenLockFile()
	testcheck.RequireNoError(t, err)
	t.Cleanup(func() { testcheck.RequireNoError(t, lockFile.Close()) })
	ports, err := localport.Allocate(lockFile, 1)
	testcheck.RequireNoError(t, err)
	return ports.GetAddress(0)
}

// InitNode creates a node with the smallest allocation. It does not start it.
func (network *Network) InitNode(t testing.TB) *Node {
	t.Helper()
	dataDirectory := t.TempDir()
	_, err := storagenode.Init(
		dataDirectory, storagenode.Config{JoinToken: network.Token, Address: FindFreeAddress(t), Allocation: "16MiB"},
	)
	testcheck.RequireNoError(t, err)
	return network.LoadNode(t, dataDirectory)
}

// LoadNode returns a client of the node in dataDirectory.
func (network *Network) LoadNode(t testing.TB, dataDirectory string) *Node {
	t.Helper()
	config, err := storagenode.LoadConfig(dataDirectory)
	testcheck.RequireNoError(t, err)
	id, err := storagenode.LoadNodeID(dataDirectory)
	testcheck.RequireNoError(t, err)
	node := &Node{
		Node:          piecerpc.Node{ID: id, Address: config.Address},
		DataDirectory: dataDirectory,
		Network:       network,
		pool:          piecerpc.NewPool(piecerpc.PoolConfig{}),
	}
	t.Cleanup(func() { node.pool.Close() })
	return node
}

// Start runs the node in this process until stop is called or the test ends. It
// returns once the node accepts connections.
func (node *Node) Start(t testing.TB, options storagenode.Options) (stop func()) {
	t.Helper()
	ctx, cancel := context.WithCancel(context.Background())
	var goroutines sync.WaitGroup
	goroutines.Go(func() {
		if err := storagenode.Run(ctx, node.DataDirectory, options); err != nil {
			t.Errorf("Run returned %v, expected nil", err)
		}
	})
	stop = func() { cancel(); goroutines.Wait() }
	t.Cleanup(stop)
	node.pool.Close()
	node.pool = piecerpc.NewPool(piecerpc.PoolConfig{})
	testcheck.WaitUntil(t, "the node accepts connections", func() bool {
		return t.Failed() || node.pool.Connect(ctx, node.Node) == nil
	})
	return stop
}

// WaitForStatus waits until a get of item has the expected status.
func (node *Node) WaitForStatus(t testing.TB, item piecerpc.GetItem, expected piecerpc.Status) {
	t.Helper()
	testcheck.WaitUntil(t, fmt.Sprintf("get of piece %s has status %q", item.Order.Piece, expected), func() bool {
		call := piecerpc.Call{Gets: []piecerpc.GetItem{item}}
		return node.SendCall(t.Context(), &call) == nil && call.GetResults[0].Status == expected
	})
}

// WaitForKeys waits until the node can check orders.
func (node *Node) WaitForKeys(t testing.TB) {
	t.Helper()
	node.WaitForStatus(t, piecerpc.GetItem{Order: order.Order{KeyVersion: 1}}, piecerpc.StatusInvalidOrder)
}

// SignOrder returns unsigned with a valid MAC.
func (node *Node) SignOrder(unsigned order.Order) order.Order {
	node.Network.Keyring.SignOrder(node.ID, &unsigned)
	return unsigned
}

// NewPut returns a valid put of one piece of a new random segment in shard 0.
func (node *Node) NewPut(t testing.TB, plaintextSize int) piecerpc.PutItem {
	t.Helper()
	return node.NewSegmentPut(t, ids.NewSegmentID(0, StartTime), plaintextSize)
}

// NewSegmentPut is NewPut for a given segment ID.
func (node *Node) NewSegmentPut(t testing.TB, id ids.SegmentID, plaintextSize int) piecerpc.PutItem {
	t.Helper()
	plaintext := make([]byte, plaintextSize)
	_, _ = rand.Read(plaintext)
	encoded, err := segment.Encode(segment.NewKey(), id, plaintext)
	testcheck.RequireNoError(t, err)
	piece := encoded.Pieces[pieceNumber]
	return piecerpc.PutItem{
		Order: node.SignOrder(order.Order{
			Action:         order.ActionPut,
			Piece:          ids.PieceID{Segment: id, Number: pieceNumber},
			SizeLimit:      uint32(len(piece.Data)),
			Expiry:         StartTime.Add(orderLifetime),
			CommitDeadline: CommitDeadline,
			KeyVersion:     1,
		}),
		Root: encoded.Root, ShareSize: segment.ShareSize, Path: piece.Path, Data: piece.Data,
	}
}

// NewGet returns a valid get of the whole piece of put.
func (node *Node) NewGet(put piecerpc.PutItem) piecerpc.GetItem {
	put.Order.Action = order.ActionGet
	put.Order.CommitDeadline = 0
	return piecerpc.GetItem{Order: node.SignOrder(put.Order)}
}

// SendCall sends call to the node and waits for its completion.
func (node *Node) SendCall(ctx context.Context, call *piecerpc.Call) error {
	call.Node = node.Node
	return node.pool.Do(ctx, call)
}

// PutPieces returns the results of one put call.
func (node *Node) PutPieces(t testing.TB, items ...piecerpc.PutItem) []piecerpc.PutResult {
	t.Helper()
	call := piecerpc.Call{Puts: items}
	testcheck.RequireNoError(t, node.SendCall(t.Context(), &call))
	return call.PutResults
}

// StorePieces ends the test unless the node stores all items.
func (node *Node) StorePieces(t testing.TB, items ...piecerpc.PutItem) {
	t.Helper()
	for index, result := range node.PutPieces(t, items...) {
		if result.Status != piecerpc.StatusOK {
			t.Fatalf("put %d has status %q, expected %q", index, result.Status, piecerpc.StatusOK)
		}
	}
}

// GetPiece returns the result of one get call.
func (node *Node) GetPiece(t testing.TB, item piecerpc.GetItem) piecerpc.GetResult {
	t.Helper()
	call := piecerpc.Call{Gets: []piecerpc.GetItem{item}}
	testcheck.RequireNoError(t, node.SendCall(t.Context(), &call))
	return call.GetResults[0]
}

// VerifyStripes reads stripes of the piece of put, and checks them against its root.
// A Count of 0 selects all remaining stripes.
func (node *Node) VerifyStripes(t testing.TB, put piecerpc.PutItem, stripes merkle.StripeRange) error {
	t.Helper()
	item := node.NewGet(put)
	item.FirstStripe = uint32(stripes.First)
	item.StripeCount = uint32(stripes.Count)
	result := node.GetPiece(t, item)
	if result.Status != piecerpc.StatusOK {
		return fmt.Errorf("get of piece %s has status %q", put.Order.Piece, result.Status)
	}
	geometry := merkle.Geometry{PieceLength: len(put.Data), ShareSize: int(put.ShareSize)}
	if stripes.Count == 0 {
		stripes.Count = geometry.GetStripeCount() - stripes.First
	}
	return merkle.VerifyRange(put.Root, geometry, put.Order.Piece.Number, stripes, result.Data, result.Proof)
}

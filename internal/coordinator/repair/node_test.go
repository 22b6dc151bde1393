package repair_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/replicationtest"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

type behavior int32

const (
	behaviorHonest behavior = iota
	behaviorStall
	behaviorCorrupt
	behaviorMissing
	behaviorForgeReceipts
)

// testNode is an in-memory storage node behind a real piece server. It stores any piece
// with a valid order, so that the tests see what the worker sends.
type testNode struct {
	row                fleet.Node
	key                order.Key
	behavior           atomic.Int32
	getCount, putCount atomic.Int64
	putCallCount       atomic.Int64
	foregroundPutCount atomic.Int64

	mutex  sync.Mutex
	pieces map[ids.PieceID]segment.Piece
}

func startNode(t testing.TB, tasks *sync.WaitGroup, alias ids.NodeAlias, keys *order.Keyring) *testNode {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	testcheck.RequireNoError(t, err)
	certificate, err := pki.NewNodeCertificate(privateKey)
	testcheck.RequireNoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testcheck.RequireNoError(t, err)
	node := &testNode{
		row: fleet.Node{
			Alias: alias, ID: ids.NodeID(publicKey), Address: listener.Addr().String(),
			Region: fleet.RegionID(alias % regionCount), Subnet: fleet.SubnetID(alias),
		},
		key: keys.GetKey(ids.NodeID(publicKey), 0), pieces: map[ids.PieceID]segment.Piece{},
	}
	server := piecerpc.NewServer(piecerpc.ServerConfig{TLS: pki.NewNodeServerTLS(certificate), Handler: node})
	tasks.Go(func() { _ = server.Serve(t.Context(), listener) })
	return node
}

func (node *testNode) setBehavior(next behavior) { node.behavior.Store(int32(next)) }

func (node *testNode) storePiece(id ids.PieceID, data, path []byte) {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	node.pieces[id] = segment.Piece{Number: id.Number, Data: bytes.Clone(data), Path: bytes.Clone(path)}
}

func (node *testNode) loadPiece(id ids.PieceID) (segment.Piece, bool) {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	piece, found := node.pieces[id]
	return piece, found
}

func (node *testNode) Get(ctx context.Context, _ piecerpc.Priority, item *piecerpc.GetItem, output piecerpc.Output) piecerpc.Status {
	node.getCount.Add(1)
	current := behavior(node.behavior.Load())
	if current == behaviorStall {
		<-ctx.Done()
		return piecerpc.StatusUnavailable
	}
	if node.key.CheckOrder(&item.Order, order.ActionGet, replicationtest.StartTime) != nil {
		return piecerpc.StatusInvalidOrder
	}
	piece, found := node.loadPiece(item.Order.Piece)
	if !found || current == behaviorMissing {
		return piecerpc.StatusNotFound
	}
	data, proof, status := output.Allocate(len(piece.Data), len(piece.Path))
	copy(data, piece.Data)
	copy(proof, piece.Path)
	if status == piecerpc.StatusOK && current == behaviorCorrupt {
		data[len(data)-1] ^= 1
	}
	return status
}

func (node *testNode) Put(ctx context.Context, priority piecerpc.Priority, items []piecerpc.PutItem, results []piecerpc.PutResult) {
	node.putCallCount.Add(1)
	node.putCount.Add(int64(len(items)))
	if priority == piecerpc.Foreground {
		node.foregroundPutCount.Add(int64(len(items)))
	}
	current := behavior(node.behavior.Load())
	if current == behaviorStall {
		<-ctx.Done()
		return
	}
	for index := range items {
		item := &items[index]
		if node.key.CheckOrder(&item.Order, order.ActionPut, replicationtest.StartTime) != nil {
			results[index].Status = piecerpc.StatusInvalidOrder
			continue
		}
		results[index] = piecerpc.PutResult{Status: piecerpc.StatusOK, Receipt: order.Receipt{
			Node: node.row.ID, Piece: item.Order.Piece, Root: item.Root, Length: uint32(len(item.Data)),
			ShareSize: item.ShareSize, CommitDeadline: item.Order.CommitDeadline,
		}}
		if current != behaviorForgeReceipts {
			node.storePiece(item.Order.Piece, item.Data, item.Path)
			node.key.SignReceipt(&results[index].Receipt)
		}
	}
}

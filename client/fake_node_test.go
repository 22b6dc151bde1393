package client

import (
	"context"
	"crypto/ed25519"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

type behavior int32

const (
	honest behavior = iota
	// frozen answers nothing until the behavior changes.
	frozen
	corrupting
	failing
	missing
)

type storedPiece struct {
	geometry           merkle.Geometry
	data, leaves, path []byte
}

// fakeNode serves the real piece protocol from memory.
type fakeNode struct {
	endpoint piecerpc.Node
	getCount atomic.Int64

	mutex    sync.Mutex
	behavior behavior
	changed  chan struct{}
	pieces   map[ids.PieceID]storedPiece
}

func requireValue[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func startFakeNode(t testing.TB) *fakeNode {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		t.Fatal(err)
	}
	listener := requireValue(net.Listen("tcp", "127.0.0.1:0"))
	node := &fakeNode{
		endpoint: piecerpc.Node{ID: ids.NodeID(publicKey), Address: listener.Addr().String()},
		changed:  make(chan struct{}),
		pieces:   make(map[ids.PieceID]storedPiece),
	}
	server := piecerpc.NewServer(piecerpc.ServerConfig{TLS: pki.NewNodeServerTLS(requireValue(pki.NewNodeCertificate(privateKey))), Handler: node})
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(t.Context(), listener) })
	t.Cleanup(serving.Wait)
	return node
}

func (node *fakeNode) setBehavior(next behavior) {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	close(node.changed)
	node.behavior, node.changed = next, make(chan struct{})
}

func (node *fakeNode) waitWhileFrozen(ctx context.Context) behavior {
	for {
		node.mutex.Lock()
		current, changed := node.behavior, node.changed
		node.mutex.Unlock()
		if current != frozen {
			return current
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return failing
		}
	}
}

func (node *fakeNode) Get(ctx context.Context, _ piecerpc.Priority, item *piecerpc.GetItem, output piecerpc.Output) piecerpc.Status {
	node.getCount.Add(1)
	current := node.waitWhileFrozen(ctx)
	node.mutex.Lock()
	piece, exists := node.pieces[item.Order.Piece]
	node.mutex.Unlock()
	if current == failing {
		return piecerpc.StatusInternal
	} else if current == missing || !exists {
		return piecerpc.StatusNotFound
	}
	stripes := merkle.StripeRange{First: int(item.FirstStripe), Count: int(item.StripeCount)}
	proof, err := merkle.AppendProof(nil, piece.geometry, stripes, piece.leaves, piece.path)
	if err != nil {
		return piecerpc.StatusInvalidRange
	}
	offset, length := piece.geometry.GetByteRange(stripes)
	outputData, outputProof, status := output.Allocate(length, len(proof))
	copy(outputData, piece.data[offset:])
	copy(outputProof, proof)
	if current == corrupting && status == piecerpc.StatusOK {
		outputData[length-1] ^= 1
	}
	return status
}

func (node *fakeNode) Put(ctx context.Context, _ piecerpc.Priority, items []piecerpc.PutItem, results []piecerpc.PutResult) {
	if node.waitWhileFrozen(ctx) == failing {
		return
	}
	item := items[0]
	geometry := merkle.Geometry{PieceLength: len(item.Data), ShareSize: int(item.ShareSize)}
	leaves, err := merkle.VerifyPiece(nil, item.Root, geometry, item.Order.Piece.Number, item.Data, item.Path)
	if err != nil {
		results[0].Status = piecerpc.StatusInvalidPiece
		return
	}
	node.mutex.Lock()
	defer node.mutex.Unlock()
	node.pieces[item.Order.Piece] = storedPiece{geometry: geometry, data: slices.Clone(item.Data), leaves: leaves, path: slices.Clone(item.Path)}
	results[0] = piecerpc.PutResult{Status: piecerpc.StatusOK, Receipt: order.Receipt{
		Node: node.endpoint.ID, Piece: item.Order.Piece, Root: item.Root, Length: uint32(len(item.Data)), ShareSize: item.ShareSize,
	}}
}

// Package piecetest provides an in-memory storage node behind a real piece server, for tests.
package piecetest

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

// Behavior is how a Node answers.
type Behavior uint8

const (
	// Honest serves and stores every piece.
	Honest Behavior = iota
	// Frozen answers nothing until the behavior changes.
	Frozen
	// Corrupting changes one bit of every range that it serves.
	Corrupting
	// Failing answers every item with piecerpc.StatusInternal.
	Failing
	// Missing answers every get with piecerpc.StatusNotFound.
	Missing
	// ForgingReceipts stores nothing, and returns receipts with an invalid MAC.
	ForgingReceipts
	// ClaimingExpiry answers every get with piecerpc.StatusExpiredOrder.
	ClaimingExpiry
)

// Config configures a Node. The zero value accepts every order and listens on loopback.
type Config struct {
	// Keys, if not nil, checks orders at ControlTime and signs receipts, with key version 0.
	Keys        *order.Keyring
	ControlTime clustertime.Time
	Listener    net.Listener
	// Server has the limits of the piece server.
	Server piecerpc.ServerConfig
}

// Piece is a stored piece.
type Piece struct {
	Data []byte
	Path []byte

	geometry merkle.Geometry
	leaves   []byte
}

// Node serves the piece protocol from memory. It is safe for concurrent use.
type Node struct {
	piecerpc.Node
	// GetCount, PutCount and ForegroundPutCount count items.
	GetCount           atomic.Int64
	PutCount           atomic.Int64
	ForegroundPutCount atomic.Int64
	PutCallCount       atomic.Int64
	ReadAheadGetCount  atomic.Int64
	InvalidPieceCount  atomic.Int64
	// SeekTime is the delay of each get with a read-ahead, as a time.Duration.
	SeekTime atomic.Int64
	// UnavailableCount is the number of further gets that are answered with piecerpc.StatusUnavailable.
	UnavailableCount atomic.Int64

	config Config

	mutex    sync.Mutex
	behavior Behavior
	// behaviorChanged is closed and replaced by SetBehavior.
	behaviorChanged chan struct{}
	pieces          map[ids.PieceID]Piece
}

// StartNode starts a node that stops when the test ends.
func StartNode(t testing.TB, config Config) *Node {
	t.Helper()
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	testcheck.RequireNoError(t, err)
	certificate, err := pki.NewNodeCertificate(privateKey)
	testcheck.RequireNoError(t, err)
	if config.Listener == nil {
		config.Listener, err = net.Listen("tcp", "127.0.0.1:0")
		testcheck.RequireNoError(t, err)
	}
	node := &Node{
		Node:            piecerpc.Node{ID: ids.NodeID(publicKey), Address: config.Listener.Addr().String()},
		config:          config,
		behaviorChanged: make(chan struct{}),
		pieces:          map[ids.PieceID]Piece{},
	}
	config.Server.TLS = pki.NewNodeServerTLS(certificate)
	config.Server.Handler = node
	server := piecerpc.NewServer(config.Server)
	var serving sync.WaitGroup
	ctx := t.Context() // In another goroutine, this call would race with testing.F.Fuzz.
	serving.Go(func() {
		if err := server.Serve(ctx, config.Listener); err != nil {
			t.Errorf("Serve returned %v", err)
		}
	})
	t.Cleanup(serving.Wait)
	return node
}

// SetBehavior also applies to the requests that wait in a frozen node.
func (node *Node) SetBehavior(behavior Behavior) {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	node.behavior = behavior
	close(node.behaviorChanged)
	node.behaviorChanged = make(chan struct{})
}

// StorePiece stores a copy of a piece with the current share size, without verifying it.
func (node *Node) StorePiece(id ids.PieceID, data, path []byte) {
	geometry := merkle.Geometry{PieceLength: len(data), ShareSize: merkle.MaxShareSize}
	piece := Piece{
		Data:     bytes.Clone(data),
		Path:     bytes.Clone(path),
		geometry: geometry,
		leaves:   merkle.AppendLeaves(nil, geometry, id.Number, data),
	}
	node.mutex.Lock()
	defer node.mutex.Unlock()
	node.pieces[id] = piece
}

// LoadPiece returns the stored piece itself, not a copy.
func (node *Node) LoadPiece(id ids.PieceID) (piece Piece, isFound bool) {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	piece, isFound = node.pieces[id]
	return piece, isFound
}

// waitWhileFrozen returns Failing if ctx ends first.
func (node *Node) waitWhileFrozen(ctx context.Context) Behavior {
	for {
		node.mutex.Lock()
		behavior := node.behavior
		behaviorChanged := node.behaviorChanged
		node.mutex.Unlock()
		if behavior != Frozen {
			return behavior
		}
		select {
		case <-behaviorChanged:
		case <-ctx.Done():
			return Failing
		}
	}
}

func (node *Node) isOrderValid(request *order.Order, action order.Action) bool {
	if node.config.Keys == nil {
		return true
	}
	key := node.config.Keys.GetKey(node.ID, 0)
	return key.CheckOrder(request, action, node.config.ControlTime) == nil
}

// Get implements piecerpc.Handler.
func (node *Node) Get(
	ctx context.Context, _ piecerpc.Priority, item *piecerpc.GetItem, output piecerpc.Output,
) piecerpc.Status {
	node.GetCount.Add(1)
	if item.ReadAheadCount > 0 {
		node.ReadAheadGetCount.Add(1)
		time.Sleep(time.Duration(node.SeekTime.Load()))
	}
	behavior := node.waitWhileFrozen(ctx)
	piece, isFound := node.LoadPiece(item.Order.Piece)
	isUnavailable := node.UnavailableCount.Add(-1) >= 0
	switch {
	case behavior == Failing:
		return piecerpc.StatusInternal
	case isUnavailable:
		return piecerpc.StatusUnavailable
	case behavior == ClaimingExpiry:
		return piecerpc.StatusExpiredOrder
	case !node.isOrderValid(&item.Order, order.ActionGet):
		return piecerpc.StatusInvalidOrder
	case behavior == Missing || !isFound:
		return piecerpc.StatusNotFound
	}
	stripes := merkle.StripeRange{First: int(item.FirstStripe), Count: int(item.StripeCount)}
	if stripes.Count == 0 {
		stripes.Count = piece.geometry.GetStripeCount() - stripes.First
	}
	proof, err := merkle.AppendProof(nil, piece.geometry, stripes, piece.leaves, piece.Path)
	if err != nil {
		return piecerpc.StatusInvalidRange
	}
	offset, length := piece.geometry.GetByteRange(stripes)
	outputData, outputProof, status := output.Allocate(length, len(proof))
	copy(outputData, piece.Data[offset:])
	copy(outputProof, proof)
	if behavior == Corrupting && status == piecerpc.StatusOK {
		outputData[length-1] ^= 1
	}
	return status
}

// Put implements piecerpc.Handler.
func (node *Node) Put(
	ctx context.Context, priority piecerpc.Priority, items []piecerpc.PutItem, results []piecerpc.PutResult,
) {
	node.PutCallCount.Add(1)
	node.PutCount.Add(int64(len(items)))
	if priority == piecerpc.Foreground {
		node.ForegroundPutCount.Add(int64(len(items)))
	}
	behavior := node.waitWhileFrozen(ctx)
	for index := range items {
		results[index] = node.putItem(&items[index], behavior)
		if results[index].Status == piecerpc.StatusInvalidPiece {
			node.InvalidPieceCount.Add(1)
		}
	}
}

func (node *Node) putItem(item *piecerpc.PutItem, behavior Behavior) piecerpc.PutResult {
	if behavior == Failing {
		return piecerpc.PutResult{Status: piecerpc.StatusInternal}
	}
	if !node.isOrderValid(&item.Order, order.ActionPut) {
		return piecerpc.PutResult{Status: piecerpc.StatusInvalidOrder}
	}
	geometry := merkle.Geometry{PieceLength: len(item.Data), ShareSize: int(item.ShareSize)}
	_, err := merkle.VerifyPiece(nil, item.Root, geometry, item.Order.Piece.Number, item.Data, item.Path)
	if err != nil {
		return piecerpc.PutResult{Status: piecerpc.StatusInvalidPiece}
	}
	result := piecerpc.PutResult{Status: piecerpc.StatusOK, Receipt: order.Receipt{
		Node:           node.ID,
		Piece:          item.Order.Piece,
		Root:           item.Root,
		Length:         uint32(len(item.Data)),
		ShareSize:      item.ShareSize,
		CommitDeadline: item.Order.CommitDeadline,
	}}
	if behavior == ForgingReceipts {
		return result
	}
	node.StorePiece(item.Order.Piece, item.Data, item.Path)
	if node.config.Keys != nil {
		key := node.config.Keys.GetKey(node.ID, 0)
		key.SignReceipt(&result.Receipt)
	}
	return result
}

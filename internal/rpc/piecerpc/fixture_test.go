package piecerpc

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
)

const (
	testTimeout      = 30 * time.Second
	largestPieceSize = 2_318_336
	// blockingPiece is the piece number whose get or put waits for its context.
	blockingPiece = 200
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// memoryHandler stores pieces in a map, and returns a piece's path as its proof.
type memoryHandler struct {
	pieces sync.Map // ids.PieceID to PutItem
	// blockedCount is the number of handlers that wait on blockingPiece.
	blockedCount atomic.Int64
	// answeredCount is the number of gets that have their memory, or have stopped waiting for it.
	answeredCount atomic.Int64
	// beforeServe, if not nil, runs at the start of Get and Put.
	beforeServe func()
}

func (handler *memoryHandler) waitIfBlocking(ctx context.Context, piece ids.PieceID) {
	if handler.beforeServe != nil {
		handler.beforeServe()
	}
	if piece.Number == blockingPiece {
		handler.blockedCount.Add(1)
		<-ctx.Done()
		handler.blockedCount.Add(-1)
	}
}

func (handler *memoryHandler) Get(ctx context.Context, _ Priority, item *GetItem, output Output) Status {
	defer handler.answeredCount.Add(1)
	handler.waitIfBlocking(ctx, item.Order.Piece)
	return handler.readPiece(item, output)
}

func (handler *memoryHandler) TryGet(item *GetItem, output Output) (Status, bool) {
	if item.Order.Piece.Number == blockingPiece || handler.beforeServe != nil {
		return 0, false
	}
	status := handler.readPiece(item, output)
	if status != StatusUnavailable { // Without free memory, the server calls Get.
		handler.answeredCount.Add(1)
	}
	return status, true
}

func (handler *memoryHandler) readPiece(item *GetItem, output Output) Status {
	value, found := handler.pieces.Load(item.Order.Piece)
	if !found {
		return StatusNotFound
	}
	stored := value.(PutItem)
	shares := stored.Data[item.FirstStripe*stored.ShareSize:]
	if item.StripeCount > 0 {
		shares = shares[:item.StripeCount*stored.ShareSize]
	}
	data, proof, status := output.Allocate(len(shares), len(stored.Path))
	copy(data, shares)
	copy(proof, stored.Path)
	return status
}

func (handler *memoryHandler) Put(ctx context.Context, _ Priority, items []PutItem, results []PutResult) {
	for index, item := range items {
		handler.waitIfBlocking(ctx, item.Order.Piece)
		if len(item.Data) > int(item.Order.SizeLimit) {
			results[index].Status = StatusTooLarge
			continue
		}
		item.Data, item.Path = bytes.Clone(item.Data), bytes.Clone(item.Path)
		handler.pieces.Store(item.Order.Piece, item)
		results[index] = PutResult{Status: StatusOK, Receipt: getExpectedReceipt(item)}
	}
}

func getExpectedReceipt(item PutItem) order.Receipt {
	return order.Receipt{
		Piece:     item.Order.Piece,
		Root:      item.Root,
		Length:    uint32(len(item.Data)),
		ShareSize: item.ShareSize,
	}
}

func newPutItem(seed, size int) PutItem {
	source := rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)})
	item := PutItem{ShareSize: 64, Path: make([]byte, 224), Data: make([]byte, size)}
	item.Order.SizeLimit = uint32(size)
	for _, field := range [][]byte{item.Order.Piece.Segment[:], item.Root[:], item.Path, item.Data} {
		_, _ = source.Read(field)
	}
	return item
}

func newBlockingGet(node Node, sizeLimit uint32) *Call {
	return &Call{
		Node: node,
		Gets: []GetItem{{Order: order.Order{Piece: ids.PieceID{Number: blockingPiece}, SizeLimit: sizeLimit}}},
	}
}

func newMissingGet(node Node) *Call { return &Call{Node: node, Gets: make([]GetItem, 1)} }

// listenAsNode returns a loopback listener and a new node identity for it.
func listenAsNode(t testing.TB) (net.Listener, Node, *tls.Config) {
	t.Helper()
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	testcheck.RequireNoError(t, err)
	certificate, err := pki.NewNodeCertificate(privateKey)
	testcheck.RequireNoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testcheck.RequireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener, Node{
		ID:      ids.NodeID(publicKey),
		Address: listener.Addr().String(),
	}, pki.NewNodeServerTLS(certificate)
}

type testNode struct {
	Node
	*memoryHandler
	server       *Server
	resumedCount atomic.Int64
}

// startNode also verifies at cleanup that every budget has been released.
func startNode(t testing.TB, config ServerConfig) *testNode {
	t.Helper()
	handler, isSet := config.Handler.(*memoryHandler)
	if !isSet {
		handler = &memoryHandler{}
	}
	listener, identity, tlsConfig := listenAsNode(t)
	node := &testNode{Node: identity, memoryHandler: handler}
	tlsConfig.VerifyConnection = func(state tls.ConnectionState) error {
		if state.DidResume {
			node.resumedCount.Add(1)
		}
		return nil
	}
	config.TLS, config.Handler = tlsConfig, handler
	node.server = NewServer(config)
	served := make(chan error, 1)
	serverContext := t.Context()
	go func() { served <- node.server.Serve(serverContext, listener) }()
	t.Cleanup(func() {
		if err := <-served; err != nil && !errors.Is(err, net.ErrClosed) {
			t.Errorf("Serve returned %v", err)
		}
		server := node.server
		heldSize := server.smallRequestBudget.GetHeldSize() + server.largeRequestBudget.GetHeldSize() +
			server.responseBudget.GetHeldSize()
		if heldSize != 0 {
			t.Errorf("%d bytes are still charged after Serve returned, expected 0", heldSize)
		}
	})
	return node
}

func (node *testNode) closeConnections() {
	node.server.mutex.Lock()
	defer node.server.mutex.Unlock()
	for connection := range node.server.connections {
		_ = connection.socket.Close()
	}
}

// startScriptedNode runs script after the handshake of each connection, then
// keeps the connection open without reading.
func startScriptedNode(t *testing.T, script func(stream *tls.Conn)) Node {
	t.Helper()
	listener, node, config := listenAsNode(t)
	go func() {
		for {
			accepted, err := listener.Accept()
			if err != nil {
				return
			}
			context.AfterFunc(t.Context(), func() { _ = accepted.Close() })
			if stream := tls.Server(accepted, config); stream.Handshake() == nil {
				script(stream)
			}
		}
	}()
	return node
}

func newTestPool(t testing.TB, config PoolConfig) *Pool {
	if config.DialTimeout == 0 {
		config.DialTimeout = testTimeout
	}
	pool := NewPool(config)
	t.Cleanup(pool.Close)
	return pool
}

func requireError(t testing.TB, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("error is %v, expected %v", actual, expected)
	}
}

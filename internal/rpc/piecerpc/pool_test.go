package piecerpc

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func TestCallIsRetriedOnceAfterNodeAcceptedIt(t *testing.T) {
	for name, newCall := range map[string]func(Node) *Call{
		"get": newMissingGet,
		"put": func(node Node) *Call { return &Call{Node: node, Puts: []PutItem{newPutItem(1, largestPieceSize)}} },
	} {
		t.Run(name, func(t *testing.T) {
			var remainingDrops atomic.Int64
			var started atomic.Pointer[testNode]
			node := startNode(t, ServerConfig{Handler: &memoryHandler{beforeServe: func() {
				if remainingDrops.Add(-1) >= 0 {
					started.Load().closeConnections()
				}
			}}})
			started.Store(node)
			pool := newTestPool(t, PoolConfig{})

			remainingDrops.Store(1)
			testcheck.RequireNoError(t, pool.Do(t.Context(), newCall(node.Node)))
			remainingDrops.Store(2)
			requireError(t, pool.Do(t.Context(), newCall(node.Node)), ErrConnectionLost)
		})
	}
}

func TestPoolEvictsLeastRecentlyUsedIdleConnectionAndResumesSession(t *testing.T) {
	first, second, third := startNode(t, ServerConfig{}), startNode(t, ServerConfig{}), startNode(t, ServerConfig{})
	pool := newTestPool(t, PoolConfig{MaxConnections: 2})
	for _, node := range []*testNode{first, second, first, third} {
		testcheck.RequireNoError(t, pool.Do(t.Context(), newMissingGet(node.Node)))
	}
	actual := [...]ConnectionState{
		pool.GetConnectionStatus(first.ID).State,
		pool.GetConnectionStatus(second.ID).State,
		pool.GetConnectionStatus(third.ID).State,
	}
	if actual != [...]ConnectionState{Connected, Disconnected, Connected} {
		t.Fatalf("the connection states are %v, expected only the second node to be disconnected", actual)
	}
	testcheck.WaitUntil(t, "the evicted connection closes", func() bool {
		return second.server.GetConnectionCount() == 0
	})

	done := make(chan *Call, 2)
	blocked := newBlockingGet(third.Node, 1)
	pool.Start(t.Context(), newBlockingGet(first.Node, 1), done)
	pool.Start(t.Context(), blocked, done)
	requireError(t, pool.Do(t.Context(), newMissingGet(second.Node)), ErrLocal)

	blocked.Cancel()
	testcheck.RequireNoError(t, pool.Do(t.Context(), newMissingGet(second.Node)))
	if resumedCount := second.resumedCount.Load(); resumedCount != 1 {
		t.Errorf("%d sessions were resumed, expected 1", resumedCount)
	}
}

func TestConnectionWithoutAnIdleReaderServesCallsAndDetectsAClose(t *testing.T) {
	first, node := startNode(t, ServerConfig{}), startNode(t, ServerConfig{})
	pool := newTestPool(t, PoolConfig{MaxIdleReaders: 1})
	testcheck.RequireNoError(t, pool.Connect(t.Context(), first.Node))
	var callers sync.WaitGroup
	for range 4 {
		callers.Go(func() {
			for range 200 {
				if err := pool.Do(t.Context(), newMissingGet(node.Node)); err != nil {
					t.Errorf("Do returned %v", err)
				}
			}
		})
	}
	callers.Wait()
	connection := pool.findConnection(node.Node)
	testcheck.WaitUntil(t, "the reader has paused", func() bool {
		connection.mutex.Lock()
		defer connection.mutex.Unlock()
		return connection.isReaderPaused
	})
	node.closeConnections()
	testcheck.RequireNoError(t, pool.Do(t.Context(), newMissingGet(node.Node)))
	if resumedCount := node.resumedCount.Load(); resumedCount != 1 {
		t.Errorf("%d sessions were resumed, expected 1", resumedCount)
	}
}

func TestRefusedDialIsCachedPerAddress(t *testing.T) {
	node := startNode(t, ServerConfig{})
	const oldAddress = "old-address"
	var refusedCount atomic.Int64
	pool := newTestPool(
		t,
		PoolConfig{
			DialFailureTTL: time.Hour,
			Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
				if address == oldAddress {
					refusedCount.Add(1)
					return nil, syscall.ECONNREFUSED
				}
				return (&net.Dialer{}).DialContext(ctx, network, address)
			},
		},
	)
	for range 3 {
		requireError(t, pool.Do(t.Context(), newMissingGet(Node{ID: node.ID, Address: oldAddress})), ErrRefused)
	}
	if refusedCount.Load() != 1 {
		t.Errorf("dialed %d times, expected 1", refusedCount.Load())
	}
	pool.ExpireDialFailure(node.ID)
	requireError(t, pool.Do(t.Context(), newMissingGet(Node{ID: node.ID, Address: oldAddress})), ErrRefused)
	if refusedCount.Load() != 2 {
		t.Errorf("dialed %d times after ExpireDialFailure, expected 2", refusedCount.Load())
	}
	testcheck.RequireNoError(t, pool.Do(t.Context(), newMissingGet(node.Node)))
}

func TestNodeWithAnotherKeyIsRefused(t *testing.T) {
	node, pool := startNode(t, ServerConfig{}), newTestPool(t, PoolConfig{})
	testcheck.RequireNoError(t, pool.Connect(t.Context(), node.Node))
	other := node.Node
	other.ID[0]++
	requireError(t, pool.Connect(t.Context(), other), ErrRefused)
	requireError(t, pool.Do(t.Context(), newMissingGet(other)), ErrRefused)
}

func TestFrozenNodesDoNotExhaustDialLimit(t *testing.T) {
	node := startNode(t, ServerConfig{})
	pool := newTestPool(t, PoolConfig{MaxConcurrentDials: 2, DialTimeout: time.Hour})
	done := make(chan *Call, 8)
	for range cap(done) {
		_, frozen, _ := listenAsNode(t)
		pool.Start(t.Context(), newMissingGet(frozen), done)
	}
	testcheck.WaitUntil(t, "a dial permit is in use", func() bool { return len(pool.dialer.permits) > 0 })
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	testcheck.RequireNoError(t, pool.Do(ctx, newMissingGet(node.Node)))
	pool.Close()
	for range cap(done) {
		requireError(t, (<-done).Err, ErrLocal)
	}
}

func TestSilentNodeTimesOut(t *testing.T) {
	const timeout = 50 * time.Millisecond
	t.Run("handshake", func(t *testing.T) {
		_, node, _ := listenAsNode(t)
		requireError(
			t, newTestPool(t, PoolConfig{DialTimeout: timeout}).Do(t.Context(), newMissingGet(node)), ErrTimeout,
		)
	})
	t.Run("stall", func(t *testing.T) {
		node, pool := startScriptedNode(t, func(*tls.Conn) {}), newTestPool(t, PoolConfig{StallTimeout: timeout})
		requireError(t, pool.Do(t.Context(), newMissingGet(node)), ErrTimeout)
		if pool.GetConnectionStatus(node.ID).State != Disconnected {
			t.Error("the stalled connection remains in the pool")
		}
	})
	t.Run("context", func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		err := newTestPool(t, PoolConfig{}).Do(ctx, newMissingGet(startScriptedNode(t, func(*tls.Conn) {})))
		requireError(t, err, ErrTimeout)
		requireError(t, err, context.DeadlineExceeded)
	})
}

func TestMalformedResponseIsProtocolError(t *testing.T) {
	for name, response := range map[string][]byte{
		"text":           []byte("HTTP/1.1 400 Bad Request\r\n"),
		"unknown call":   frameHeader{kind: frameRefusal, callID: 7}.append(nil),
		"oversized":      frameHeader{kind: frameResponse, callID: 1, size: MaxMessageSize}.append(nil),
		"unknown status": append(frameHeader{kind: frameResponse, callID: 1, size: 9}.append(nil), 99, 0, 0, 0, 0, 0, 0, 0, 0),
		"missing data":   append(frameHeader{kind: frameResponse, callID: 1, size: 9}.append(nil), 1, 0, 0, 0, 0, 0, 0, 0, 1),
	} {
		t.Run(name, func(t *testing.T) {
			node := startScriptedNode(t, func(stream *tls.Conn) {
				_, _ = io.CopyN(io.Discard, stream, frameHeaderSize+getItemSize)
				_, _ = stream.Write(response)
			})
			requireError(t, newTestPool(t, PoolConfig{}).Do(t.Context(), newMissingGet(node)), ErrProtocol)
		})
	}
}

// An audit is void after ErrLocal, so no address that a node can choose may cause it. A
// host without IPv6 fails the dial of an IPv6 address with EADDRNOTAVAIL.
func TestNodeAddressCannotCauseALocalError(t *testing.T) {
	for cause, expected := range map[syscall.Errno]error{syscall.EADDRNOTAVAIL: ErrRefused, syscall.EAFNOSUPPORT: ErrRefused, syscall.EMFILE: ErrLocal} {
		pool := newTestPool(t, PoolConfig{Dial: func(context.Context, string, string) (net.Conn, error) {
			return nil, &net.OpError{Op: "dial", Err: cause}
		}})
		requireError(t, pool.Do(t.Context(), newMissingGet(Node{Address: "node.test:1"})), expected)
	}
}

package piecerpc

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func dialRaw(t *testing.T, node Node) *tls.Conn {
	t.Helper()
	stream, err := tls.Dial("tcp", node.Address, pki.NewNodeDialTLS(node.ID))
	testcheck.RequireNoError(t, err)
	t.Cleanup(func() { _ = stream.NetConn().Close() })
	testcheck.RequireNoError(t, stream.SetDeadline(time.Now().Add(testTimeout)))
	return stream
}

func appendGetFrame(wire []byte, callID int, item GetItem) []byte {
	return appendGetItem(frameHeader{kind: frameGet, callID: uint32(callID), size: getItemSize}.append(wire), &item)
}

func TestServerClosesConnectionOnMalformedRequest(t *testing.T) {
	node := startNode(t, ServerConfig{})
	blocking := newBlockingGet(node.Node, 1).Gets[0]
	var tooManyCalls []byte
	for callID := range MaxCallsPerConnection + 1 {
		tooManyCalls = appendGetFrame(tooManyCalls, callID, blocking)
	}
	firstFragment := append(
		frameHeader{kind: framePut, callID: 1, size: 1 << 20}.append(nil),
		make([]byte, maxFramePayload)...)
	for name, wire := range map[string][]byte{
		"oversized":               frameHeader{kind: framePut, size: MaxMessageSize + 1}.append(nil),
		"response":                frameHeader{kind: frameRefusal}.append(nil),
		"orphan continuation":     frameHeader{kind: frameContinuation, size: 1}.append(nil),
		"two incomplete messages": frameHeader{kind: framePut, callID: 2, size: 1 << 20}.append(slices.Clone(firstFragment)),
		"truncated item":          append(frameHeader{kind: framePut, size: 1}.append(slices.Clone(firstFragment)), 0),
		"duplicate call":          appendGetFrame(appendGetFrame(nil, 1, blocking), 1, blocking),
		"too many calls":          tooManyCalls,
	} {
		stream := dialRaw(t, node.Node)
		_, _ = stream.Write(wire)
		if readCount, err := io.Copy(io.Discard, stream); readCount != 0 || errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("%s: read %d bytes with error %v, expected a closed connection", name, readCount, err)
		}
	}
	testcheck.RequireNoError(t, newTestPool(t, PoolConfig{}).Do(t.Context(), newMissingGet(node.Node)))
}

func TestRunnableHandlersShareOneWriteOnOneProcessor(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const callCount = 20
	// beforeServe disables the inline handler.
	stream := dialRaw(t, startNode(t, ServerConfig{Handler: &memoryHandler{beforeServe: func() {}}}).Node)
	var wire []byte
	for callID := range callCount {
		wire = appendGetFrame(wire, callID, GetItem{})
	}
	_, err := stream.Write(wire)
	testcheck.RequireNoError(t, err)

	// Each write of the node is one TLS record, and each Read returns one record.
	recordCount := 0
	for unread := make([]byte, callCount*(frameHeaderSize+getResultHeaderSize)); len(unread) > 0; recordCount++ {
		size, err := stream.Read(unread)
		testcheck.RequireNoError(t, err)
		unread = unread[size:]
	}
	if recordCount > callCount/4 {
		t.Fatalf("%d responses arrived in %d records, expected at most %d", callCount, recordCount, callCount/4)
	}
}

func TestClientThatStopsReadingLeavesMemoryForOthers(t *testing.T) {
	node, pool := startNode(t, ServerConfig{MemoryLimit: MinMemoryLimit}), newTestPool(t, PoolConfig{})
	item := newPutItem(1, largestPieceSize)
	testcheck.RequireNoError(t, putAndGet(t.Context(), pool, node.Node, Foreground, item))
	// Responses of one frame need no permit, so only the memory budgets bound them.
	smallItem := newPutItem(2, maxFramePayload-1<<10)
	testcheck.RequireNoError(t, putAndGet(t.Context(), pool, node.Node, Foreground, smallItem))
	var wire []byte
	// Both clients are in one subnet. The responses exceed its share of their budget, and the requests do not.
	const stalledCount = MaxCallsPerConnection * 5 / 8
	for callID := range stalledCount {
		wire = appendGetFrame(wire, callID, GetItem{Order: smallItem.Order})
	}
	node.answeredCount.Store(0)
	_, err := dialRaw(t, node.Node).Write(wire)
	testcheck.RequireNoError(t, err)
	testcheck.WaitUntil(t, "all stalled requests have a result", func() bool {
		return node.answeredCount.Load() == stalledCount
	})
	if heldSize := node.server.responseBudget.GetHeldSize(); heldSize <= MinMemoryLimit/8 {
		t.Fatalf("the stalled responses hold %d bytes, expected more than %d", heldSize, MinMemoryLimit/8)
	}
	testcheck.RequireNoError(t, putAndGet(t.Context(), pool, node.Node, Foreground, item))
}

func TestOneConnectionCannotHoldEveryPermitOfTheLink(t *testing.T) {
	node, pool := startNode(t, ServerConfig{}), newTestPool(t, PoolConfig{})
	const callCount = 200
	stalledPool := newTestPool(t, PoolConfig{})
	done := make(chan *Call, callCount)
	for range callCount {
		stalledPool.Start(t.Context(), newBlockingGet(node.Node, largestPieceSize), done)
	}
	// The node reads the requests of a connection in order, so it has received all of them after this call.
	testcheck.RequireNoError(t, stalledPool.Do(t.Context(), newMissingGet(node.Node)))
	testcheck.WaitUntil(t, "a get holds a permit", func() bool { return node.blockedCount.Load() > 0 })

	for _, priority := range []Priority{Background, Foreground} {
		testcheck.RequireNoError(t, putAndGet(t.Context(), pool, node.Node, priority, newPutItem(1, 128<<10)))
	}
}

func TestRequestBeyondMemoryLimitIsRefusedAsBusy(t *testing.T) {
	node, pool := startNode(t, ServerConfig{MemoryLimit: MinMemoryLimit}), newTestPool(t, PoolConfig{})
	blocking, item := newPutItem(1, MaxBatchBytes), newPutItem(2, MaxBatchBytes)
	blocking.Order.Piece.Number = blockingPiece
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan *Call, 2)
	for range cap(done) {
		pool.Start(ctx, &Call{Node: node.Node, Puts: []PutItem{blocking, newPutItem(3, 1)}}, done)
	}
	testcheck.WaitUntil(t, "both puts block", func() bool { return node.blockedCount.Load() == 2 })
	requireError(t, pool.Do(t.Context(), &Call{Node: node.Node, Puts: []PutItem{item}}), ErrBusy)
	testcheck.RequireNoError(t, pool.Do(t.Context(), newMissingGet(node.Node)))

	cancel()
	<-done
	<-done
	testcheck.WaitUntil(t, "both puts return", func() bool { return node.blockedCount.Load() == 0 })
	testcheck.RequireNoError(t, putAndGet(t.Context(), pool, node.Node, Foreground, item))
}

func TestConnectionLimitEvictsOnlyIdleConnections(t *testing.T) {
	node := startNode(t, ServerConfig{MaxConnections: 1})
	idlePool, activePool := newTestPool(t, PoolConfig{}), newTestPool(t, PoolConfig{})
	testcheck.RequireNoError(t, idlePool.Do(t.Context(), newMissingGet(node.Node)))
	activePool.Start(t.Context(), newBlockingGet(node.Node, 1), make(chan *Call, 1))
	testcheck.WaitUntil(t, "the second client replaces the first", func() bool {
		return node.blockedCount.Load() == 1 && idlePool.GetConnectionStatus(node.ID).State == Disconnected
	})
	requireError(t, idlePool.Do(t.Context(), newMissingGet(node.Node)), ErrRefused)
}

package piecerpc

import (
	"net"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

// startCallsFromOtherSubnet starts callCount calls, each on a connection of its own. Linux routes all of
// 127.0.0.0/8 to the loopback interface.
func startCallsFromOtherSubnet(t *testing.T, callCount int, newCall func() *Call) <-chan *Call {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 1, 1)}}
	done := make(chan *Call, callCount)
	for range callCount {
		call := newCall()
		call.ExpectedIdleTime = testTimeout // The pool would otherwise replace the idle connection.
		newTestPool(t, PoolConfig{Dial: dialer.DialContext}).Start(t.Context(), call, done)
	}
	return done
}

func TestClientWithManyConnectionsLeavesPermitsForOthers(t *testing.T) {
	t.Parallel()
	node := startNode(t, ServerConfig{})
	done := startCallsFromOtherSubnet(t, 20, func() *Call { return newBlockingGet(node.Node, largestPieceSize) })
	requireError(t, (<-done).Err, ErrBusy)

	pool := newTestPool(t, PoolConfig{})
	testcheck.RequireNoError(t, putAndGet(t.Context(), pool, node.Node, Background, newPutItem(1, 128<<10)))
}

func TestClientWithManyConnectionsLeavesMemoryForOthers(t *testing.T) {
	t.Parallel()
	const pieceSize = 1 << 20
	node := startNode(t, ServerConfig{MemoryLimit: MinMemoryLimit})
	blocking := newPutItem(1, pieceSize)
	blocking.Order.Piece.Number = blockingPiece
	done := startCallsFromOtherSubnet(t, MinMemoryLimit/2/pieceSize, func() *Call {
		return &Call{Node: node.Node, Puts: []PutItem{blocking}}
	})
	requireError(t, (<-done).Err, ErrBusy)

	pool := newTestPool(t, PoolConfig{})
	testcheck.RequireNoError(t, putAndGet(t.Context(), pool, node.Node, Foreground, newPutItem(2, pieceSize)))
}

func TestClientWithManyConnectionsLeavesConnectionsForOthers(t *testing.T) {
	t.Parallel()
	const maxConnections = 4
	node := startNode(t, ServerConfig{MaxConnections: maxConnections})
	newCall := func() *Call { return newBlockingGet(node.Node, 1) }
	done := startCallsFromOtherSubnet(t, maxConnections, newCall)
	testcheck.WaitUntil(t, "every connection has a call", func() bool {
		return node.blockedCount.Load() == maxConnections
	})

	pool := newTestPool(t, PoolConfig{})
	testcheck.RequireNoError(t, pool.Do(t.Context(), newMissingGet(node.Node)))
	// Neither the retry of the evicted call nor a further call replaces the idle connection of pool.
	requireError(t, (<-done).Err, ErrRefused)
	requireError(t, (<-startCallsFromOtherSubnet(t, 1, newCall)).Err, ErrRefused)
}

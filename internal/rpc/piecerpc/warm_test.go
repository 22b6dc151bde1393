package piecerpc

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func startNodes(t *testing.T, count int) (nodes []Node) {
	for range count {
		nodes = append(nodes, startNode(t, ServerConfig{}).Node)
	}
	return nodes
}

func countConnected(pool *Pool, nodes []Node) (count int) {
	for _, node := range nodes {
		if pool.GetConnectionStatus(node.ID).State == Connected {
			count++
		}
	}
	return count
}

func TestWarmConnectionsArePacedAndEvictedLast(t *testing.T) {
	const retainedCount, dialsPerSecond = 9, 40
	nodes, pool := startNodes(t, 20), newTestPool(t, PoolConfig{MaxConnections: 10})
	startedAt, passedCount := time.Now(), 0
	testcheck.RequireNoError(t, pool.WarmConnections(t.Context(), nodes, dialsPerSecond, func(nodeCount int) {
		passedCount = nodeCount
	}))
	elapsed, minimum := time.Since(startedAt), (retainedCount-1)*time.Second/dialsPerSecond
	if passedCount != retainedCount || elapsed < minimum {
		t.Errorf("%d nodes were passed in %s, expected %d in at least %s", passedCount, elapsed, retainedCount, minimum)
	}
	testcheck.WaitUntil(t, "the retained nodes are connected", func() bool {
		return countConnected(pool, nodes) == retainedCount
	})
	for _, node := range nodes[retainedCount:] {
		testcheck.RequireNoError(t, pool.Do(t.Context(), newMissingGet(node)))
	}
	if count := countConnected(pool, nodes[:retainedCount]); count != retainedCount {
		t.Errorf("%d retained nodes are connected after calls to other nodes, expected %d", count, retainedCount)
	}

	// Another list releases the first.
	replacements := nodes[retainedCount : 2*retainedCount]
	for _, node := range replacements {
		pool.mutex.Lock()
		pool.peers[node.ID].lastDial = 0
		pool.mutex.Unlock()
	}
	testcheck.RequireNoError(t, pool.WarmConnections(t.Context(), replacements, 1000, nil))
	testcheck.WaitUntil(t, "the other nodes are connected", func() bool {
		return countConnected(pool, replacements) == retainedCount
	})
}

func TestRetainedConnectionIsEvictedIfAllOthersAreActive(t *testing.T) {
	nodes, pool := startNodes(t, 3), newTestPool(t, PoolConfig{MaxConnections: 2})
	testcheck.RequireNoError(t, pool.WarmConnections(t.Context(), nodes, 1000, nil))
	pool.Start(t.Context(), newBlockingGet(nodes[1], 1), make(chan *Call, 1))
	testcheck.RequireNoError(t, pool.Do(t.Context(), newMissingGet(nodes[2])))
	if state := pool.GetConnectionStatus(nodes[0].ID).State; state != Expected {
		t.Errorf("the retained node has state %d, expected %d", state, Expected)
	}
}

func TestDialInProgressIsEvictedLast(t *testing.T) {
	nodes := startNodes(t, 3)
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == nodes[0].Address {
			<-ctx.Done()
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	pool := newTestPool(t, PoolConfig{MaxConnections: 2, Dial: dial, DialTimeout: time.Minute})
	pool.StartDial(nodes[0])
	for _, node := range nodes[1:] {
		testcheck.RequireNoError(t, pool.Connect(t.Context(), node))
	}
	if state := pool.GetConnectionStatus(nodes[0].ID).State; state != Expected {
		t.Errorf("the node with the slow dial has state %d, expected %d", state, Expected)
	}
}

func TestOnlyRetainedConnectionsOutlastTheIdleTimeout(t *testing.T) {
	keepAlives := make(chan frameHeader, 1)
	scripted := startScriptedNode(t, func(stream *tls.Conn) {
		var encoded [frameHeaderSize]byte
		if _, err := io.ReadFull(stream, encoded[:]); err == nil {
			header, _ := parseFrameHeader(&encoded)
			keepAlives <- header
		}
	})
	retained, other := startNode(t, ServerConfig{}), startNode(t, ServerConfig{})
	pool := newTestPool(t, PoolConfig{})
	testcheck.RequireNoError(t, pool.WarmConnections(t.Context(), []Node{scripted, retained.Node}, 1000, nil))
	for _, node := range []Node{scripted, retained.Node, other.Node} {
		testcheck.RequireNoError(t, pool.Connect(t.Context(), node))
	}
	for _, connection := range pool.listConnections() {
		connection.recordProgress(getMonotonicTime() - clientIdleTimeout)
	}
	pool.enforceIdleTimeouts()
	if header := <-keepAlives; header.kind != frameCancel {
		t.Errorf("the idle retained connection sent %+v, expected a cancel frame", header)
	}
	testcheck.RequireNoError(t, pool.Do(t.Context(), newMissingGet(retained.Node)))
	state, resumedCount := pool.GetConnectionStatus(other.ID).State, retained.resumedCount.Load()
	if state != Disconnected || resumedCount != 0 {
		t.Errorf("the other node has state %d and the retained one was redialed %d times, expected %d and 0",
			state, resumedCount, Disconnected)
	}
}

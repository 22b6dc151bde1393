package piecerpc

import (
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"
)

const (
	// A tenth of a pool, up to maxUnretainedCount connections, serves the calls to other
	// nodes, which would otherwise evict retained connections.
	maxUnretainedCount = 512
	// warmRedialInterval is the shortest time between two dials of one node by
	// WarmConnections, which bounds the cost of an unreachable or full node.
	warmRedialInterval = 30 * time.Second
	// warmBurstPeriod lets one timer start several dials.
	warmBurstPeriod = 20 * time.Millisecond
)

// GetMaxRetained returns the number of nodes that WarmConnections accepts.
func (pool *Pool) GetMaxRetained() int {
	return max(pool.config.MaxConnections*9/10, pool.config.MaxConnections-maxUnretainedCount)
}

// WarmConnections retains the first GetMaxRetained of nodes, instead of those of its
// last call: their connections have no idle timeout and are evicted last. It then dials
// those without a connection, in order, and does not wait for the handshakes.
// reportProgress, if not nil, receives the number of nodes that it has passed. The
// only error is that of ctx.
func (pool *Pool) WarmConnections(
	ctx context.Context, nodes []Node, dialsPerSecond int, reportProgress func(nodeCount int),
) error {
	nodes = nodes[:min(len(nodes), pool.GetMaxRetained())]
	pool.retainNodes(nodes)
	limiter := rate.NewLimiter(rate.Limit(dialsPerSecond), 1+int(float64(dialsPerSecond)*warmBurstPeriod.Seconds()))
	for index, node := range nodes {
		if pool.needsWarmDial(node) {
			if err := limiter.Wait(ctx); err != nil {
				return err
			}
			pool.StartDial(node)
		}
		if reportProgress != nil {
			reportProgress(index + 1)
		}
	}
	return nil
}

// StartDial dials node unless the pool has a connection to it, and does not wait for the handshake.
func (pool *Pool) StartDial(node Node) {
	_, _ = pool.acquire(node) // A call to the node reports the failure.
}

func (pool *Pool) retainNodes(nodes []Node) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if slices.Equal(nodes, pool.retainedNodes) {
		return
	}
	pool.retainedNodes = slices.Clone(nodes)
	pool.retention++
	for _, node := range nodes {
		pool.ensurePeer(node.ID).retention = pool.retention
	}
	for _, connection := range pool.copyConnections() {
		pool.assignList(connection)
	}
}

// isRetained is called with mutex held.
func (pool *Pool) isRetained(known *peer) bool { return known.retention == pool.retention }

func (pool *Pool) needsWarmDial(node Node) bool {
	pool.mutex.RLock()
	defer pool.mutex.RUnlock()
	known := pool.peers[node.ID]
	return known != nil && known.connection == nil &&
		(known.lastDial == 0 || getMonotonicTime()-known.lastDial >= warmRedialInterval)
}

package piecerpc

import (
	"context"
	"errors"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// Start and Connect fail with ErrConnectionLimit, so that a caller never takes a local delay for that of a node.
// A caller that can wait then releases its Pin, which could block the earlier waiters, and calls WaitForCapacity.

const (
	// capacityPollInterval is a fraction of a round trip. Only the first waiter polls.
	capacityPollInterval = 2 * time.Millisecond
	// saturationPeriod is the time after an ErrConnectionLimit for which further ones are expected.
	saturationPeriod = 10 * time.Second
)

// Pin keeps the connection to one node from eviction. The zero value pins nothing.
type Pin struct{ peer *peer }

// PinNode covers the present and the later connections to the node id, until Pin.Release.
func (pool *Pool) PinNode(id ids.NodeID) Pin {
	pool.mutex.RLock()
	known := pool.peers[id]
	if known != nil {
		defer pool.mutex.RUnlock()
	} else {
		pool.mutex.RUnlock()
		pool.mutex.Lock()
		defer pool.mutex.Unlock()
		known = pool.ensurePeer(id)
	}
	known.pinCount.Add(1)
	return Pin{known}
}

// Release may be repeated.
func (pin *Pin) Release() {
	if pin.peer != nil {
		pin.peer.pinCount.Add(-1)
		pin.peer = nil
	}
}

// WaitForCapacity returns once the pool has a connection to node or has tried to dial one, and pins node. Waiters
// are served in order. The only error is that of ctx.
func (pool *Pool) WaitForCapacity(ctx context.Context, node Node) (Pin, error) {
	select {
	case pool.capacityTurn <- struct{}{}:
		defer func() { <-pool.capacityTurn }()
	case <-ctx.Done():
		return Pin{}, getContextError(ctx)
	}
	pin := pool.PinNode(node.ID)
	for {
		if _, err := pool.acquire(node); !errors.Is(err, ErrConnectionLimit) {
			return pin, nil
		}
		if poll.SleepFor(ctx, capacityPollInterval) != nil {
			pin.Release()
			return Pin{}, getContextError(ctx)
		}
	}
}

// IsSaturated reports whether a call has recently failed with ErrConnectionLimit.
func (pool *Pool) IsSaturated() bool {
	until := time.Duration(pool.saturatedUntil.Load())
	return until != 0 && getMonotonicTime() < until
}

func (pool *Pool) recordSaturation() {
	pool.saturatedUntil.Store(int64(getMonotonicTime() + saturationPeriod))
}

// recordDescriptorShortage follows the removal of a connection whose dial found no descriptor. For saturationPeriod,
// the pool then reuses the descriptors that it has.
func (pool *Pool) recordDescriptorShortage() {
	pool.recordSaturation()
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	pool.reducedLimit = max(1, pool.countConnections())
	pool.reducedUntil = getMonotonicTime() + saturationPeriod
}

// getConnectionLimit is called with mutex held.
func (pool *Pool) getConnectionLimit(now time.Duration) int {
	if pool.reducedLimit > 0 && now < pool.reducedUntil {
		return pool.reducedLimit
	}
	return pool.config.MaxConnections
}

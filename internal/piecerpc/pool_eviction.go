package piecerpc

import (
	"fmt"
	"time"
)

func (connection *clientConnection) isStalledFor(duration time.Duration) bool {
	_, isWaiting, silence := connection.getActivity()
	return isWaiting && silence >= duration
}

// evictIdleConnection is the CLOCK algorithm, in which a call only sets a flag. The first
// revolution clears the flags, and only the third evicts a retained connection. It is
// called with mutex held.
func (pool *Pool) evictIdleConnection() bool {
	connectionCount := pool.connections.Len()
	for step := range 3 * connectionCount {
		element := pool.connections.Back()
		connection := element.Value.(*clientConnection)
		if !connection.isRecentlyUsed.Swap(false) && !pool.isRetained(connection.peer) || step >= 2*connectionCount {
			if activeCount, _, _ := connection.getActivity(); activeCount == 0 {
				pool.evict(connection)
				return true
			}
		}
		pool.connections.MoveToFront(element)
	}
	return false
}

// evict is called with mutex held. The close needs another goroutine, because it
// resubmits the calls that arrived meanwhile.
func (pool *Pool) evict(connection *clientConnection) {
	pool.unlink(connection)
	pool.goroutines.Go(func() { connection.close(errReplaced) })
}

func (pool *Pool) remove(connection *clientConnection) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	pool.unlink(connection)
}

func (pool *Pool) unlink(connection *clientConnection) {
	if connection.peer.connection == connection {
		connection.peer.connection = nil
		pool.connections.Remove(connection.element)
	}
}

func (pool *Pool) listConnections() []*clientConnection {
	pool.mutex.RLock()
	defer pool.mutex.RUnlock()
	connections := make([]*clientConnection, 0, pool.connections.Len())
	for element := pool.connections.Front(); element != nil; element = element.Next() {
		connections = append(connections, element.Value.(*clientConnection))
	}
	return connections
}

// runMaintenance enforces the stall and idle timeouts with one timer for the pool
// instead of one per call.
func (pool *Pool) runMaintenance() {
	ticker := time.NewTicker(pool.config.StallTimeout / 8)
	defer ticker.Stop()
	peerTicker := time.NewTicker(peerRetention / 8)
	defer peerTicker.Stop()
	for {
		select {
		case <-pool.stopped:
			return
		case <-ticker.C:
			pool.enforceTimeouts()
		case <-peerTicker.C:
			pool.deleteUnusedPeers()
		}
	}
}

func (pool *Pool) enforceTimeouts() {
	for _, connection := range pool.listConnections() {
		switch _, isWaiting, silence := connection.getActivity(); {
		case isWaiting && silence >= pool.config.StallTimeout && connection.isEstablished.Load():
			connection.close(fmt.Errorf("no progress for %s: %w", silence.Round(time.Millisecond), ErrTimeout))
		case !isWaiting && silence >= clientIdleTimeout:
			pool.handleIdleConnection(connection)
		}
	}
}

func (pool *Pool) deleteUnusedPeers() {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	now := getMonotonicTime()
	for id, known := range pool.peers {
		if known.connection == nil && !pool.isRetained(known) && now-known.lastDial > peerRetention {
			delete(pool.peers, id)
		}
	}
}

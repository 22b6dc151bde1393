package piecerpc

import (
	"context"
	"fmt"
	"time"
)

func (pool *Pool) listConnections() []*clientConnection {
	pool.mutex.RLock()
	defer pool.mutex.RUnlock()
	return pool.copyConnections()
}

// copyConnections is called with mutex held.
func (pool *Pool) copyConnections() []*clientConnection {
	connections := make([]*clientConnection, 0, pool.countConnections())
	for _, poolList := range pool.getLists() {
		for element := poolList.Front(); element != nil; element = element.Next() {
			connections = append(connections, element.Value.(*clientConnection))
		}
	}
	return connections
}

// runMaintenance enforces the stall and idle timeouts with one timer for the pool
// instead of one per call.
func (pool *Pool) runMaintenance() {
	ctx, cancelProbes := context.WithCancel(context.Background())
	defer cancelProbes()
	ticker := time.NewTicker(min(pool.config.StallTimeout/8, probeIdleTime/4))
	defer ticker.Stop()
	peerTicker := time.NewTicker(peerRetention / 8)
	defer peerTicker.Stop()
	for {
		select {
		case <-pool.stopped:
			return
		case <-ticker.C:
			pool.enforceTimeouts(ctx)
		case <-peerTicker.C:
			pool.deleteUnusedPeers()
		}
	}
}

func (pool *Pool) enforceTimeouts(ctx context.Context) {
	var stalls []stall
	for _, connection := range pool.listConnections() {
		progress := connection.lastProgress.Load()
		activeCount, isWaiting, idleTime := connection.getActivity()
		if !isWaiting && idleTime >= clientIdleTimeout {
			pool.handleIdleConnection(connection)
		}
		if !isWaiting || !connection.isEstablished.Load() {
			continue
		}
		switch unexplained := idleTime - connection.getExpectedIdleTime(); {
		case unexplained >= pool.config.StallTimeout:
			connection.close(fmt.Errorf("no progress for %s: %w", idleTime.Round(time.Millisecond), ErrTimeout))
		case unexplained >= probeIdleTime:
			stalls = append(stalls, stall{connection: connection, progress: progress, hasWaitingCaller: activeCount > 0})
		}
	}
	pool.queueProbes(ctx, stalls)
}

// handleIdleConnection closes connection, or keeps the node from closing a retained one.
func (pool *Pool) handleIdleConnection(connection *clientConnection) {
	pool.mutex.RLock()
	isRetained := pool.isRetained(connection.peer)
	pool.mutex.RUnlock()
	if isRetained {
		connection.sendKeepAlive()
	} else {
		connection.close(errReplaced)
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

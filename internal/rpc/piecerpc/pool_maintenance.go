package piecerpc

import (
	"context"
	"fmt"
	"sync"
	"time"
)

// idleCheckInterval is short enough that the keep-alive frames of one check are no burst.
const idleCheckInterval = 4 * time.Second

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

// runMaintenance enforces the stall and idle timeouts with timers for the pool
// instead of one per call.
func (pool *Pool) runMaintenance() {
	ctx, cancelProbes := context.WithCancel(context.Background())
	defer cancelProbes()
	ticker := time.NewTicker(min(pool.config.StallTimeout/8, probeIdleTime/4))
	defer ticker.Stop()
	idleTicker := time.NewTicker(idleCheckInterval)
	defer idleTicker.Stop()
	peerTicker := time.NewTicker(peerRetention / 8)
	defer peerTicker.Stop()
	for {
		select {
		case <-pool.stopped:
			return
		case <-ticker.C:
			pool.enforceStallTimeouts(ctx)
		case <-idleTicker.C:
			pool.enforceIdleTimeouts()
		case <-peerTicker.C:
			pool.deleteUnusedPeers()
		}
	}
}

// watchList has every connection with unanswered calls, and those whose last call has ended since the previous
// enforceStallTimeouts. The zero value is empty.
type watchList struct {
	mutex       sync.Mutex
	connections []*clientConnection
}

func (watched *watchList) addConnection(connection *clientConnection) {
	watched.mutex.Lock()
	defer watched.mutex.Unlock()
	watched.connections = append(watched.connections, connection)
}

func (watched *watchList) takeConnections() []*clientConnection {
	watched.mutex.Lock()
	defer watched.mutex.Unlock()
	taken := watched.connections
	watched.connections = make([]*clientConnection, 0, len(taken))
	return taken
}

// renewWatch takes a connection that has just left Pool.watched, and adds it again if a call is unanswered.
func (connection *clientConnection) renewWatch() (isWatched bool) {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	connection.isWatched = len(connection.calls) > 0
	if connection.isWatched {
		connection.pool.watched.addConnection(connection)
	}
	return connection.isWatched
}

func (pool *Pool) enforceStallTimeouts(ctx context.Context) {
	var stalls []stall
	for _, connection := range pool.watched.takeConnections() {
		if !connection.renewWatch() {
			continue
		}
		progress := connection.lastProgress.Load()
		activeCount, isWaiting, idleTime := connection.getActivity()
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

func (pool *Pool) enforceIdleTimeouts() {
	for _, connection := range pool.listConnections() {
		if _, isWaiting, idleTime := connection.getActivity(); !isWaiting && idleTime >= clientIdleTimeout {
			pool.handleIdleConnection(connection)
		}
	}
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

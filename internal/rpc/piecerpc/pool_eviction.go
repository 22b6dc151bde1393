package piecerpc

import (
	"container/list"
	"time"
)

func (connection *clientConnection) isStalledFor(duration time.Duration) bool {
	_, isWaiting, idleTime := connection.getActivity()
	return isWaiting && idleTime >= duration
}

// getLists returns the lists of connections in the order of eviction.
func (pool *Pool) getLists() [2]*list.List {
	return [2]*list.List{&pool.otherConnections, &pool.retainedConnections}
}

// countConnections is called with mutex held.
func (pool *Pool) countConnections() int {
	return pool.otherConnections.Len() + pool.retainedConnections.Len()
}

// assignList moves connection to the list that matches its retention. It is called with mutex held.
func (pool *Pool) assignList(connection *clientConnection) {
	poolList := &pool.otherConnections
	if pool.isRetained(connection.peer) {
		poolList = &pool.retainedConnections
	}
	if connection.poolList == poolList {
		return
	}
	if connection.poolList != nil {
		connection.poolList.Remove(connection.element)
	}
	connection.poolList = poolList
	connection.element = poolList.PushFront(connection)
}

// unlinkIdleConnection returns a connection that the caller closes, or nil. It takes a dial last, because a
// caller of Connect would repeat it. It is called with mutex held.
func (pool *Pool) unlinkIdleConnection() *clientConnection {
	for _, includesDials := range []bool{false, true} {
		for _, poolList := range pool.getLists() {
			if connection := findIdleConnection(poolList, includesDials); connection != nil {
				pool.unlink(connection)
				return connection
			}
		}
	}
	return nil
}

// findIdleConnection is the CLOCK algorithm, in which a call only sets a flag. The first
// revolution clears the flags, and the second ignores them.
func findIdleConnection(poolList *list.List, includesDials bool) *clientConnection {
	for step := range 2 * poolList.Len() {
		connection := poolList.Back().Value.(*clientConnection)
		isUnused := !connection.isRecentlyUsed.Swap(false) || step >= poolList.Len()
		if isUnused && connection.peer.pinCount.Load() == 0 && (includesDials || connection.isEstablished.Load()) {
			if activeCount, _, _ := connection.getActivity(); activeCount == 0 {
				return connection
			}
		}
		poolList.MoveToFront(connection.element)
	}
	return nil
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
		connection.poolList.Remove(connection.element)
	}
}

package piecerpc

import "time"

func (connection *clientConnection) isStalledFor(duration time.Duration) bool {
	_, isWaiting, idleTime := connection.getActivity()
	return isWaiting && idleTime >= duration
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

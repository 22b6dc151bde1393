package gateway

import (
	"container/list"
	"sync"
)

// protectedIdleCount idle connections of each account are never evicted. Otherwise the new connections of
// a gateway full of active ones would evict each other before their first requests.
const protectedIdleCount = 32

// idleConnections has the connections that wait for a request, by the account of their last one. They count toward no
// account's share, so a full gateway evicts them. Those without an authenticated request yet have account ID 0.
type idleConnections struct {
	// mutex guards queues, and idleElement of every connection.
	mutex sync.Mutex
	// queues has non-empty lists of *clientConnection, oldest first.
	queues map[uint64]*list.List
}

func newIdleConnections() *idleConnections {
	return &idleConnections{queues: make(map[uint64]*list.List)}
}

// addConnection takes a connection that is not idle. Its accountID must not change before removeConnection.
func (idle *idleConnections) addConnection(connection *clientConnection) {
	idle.mutex.Lock()
	defer idle.mutex.Unlock()
	if connection.isExcess {
		return
	}
	queue := idle.queues[connection.accountID]
	if queue == nil {
		queue = list.New()
		idle.queues[connection.accountID] = queue
	}
	connection.idleElement = queue.PushBack(connection)
}

// removeConnection accepts any connection. Its isExcess does not change until the next addConnection.
func (idle *idleConnections) removeConnection(connection *clientConnection) {
	idle.mutex.Lock()
	defer idle.mutex.Unlock()
	idle.unlinkConnection(connection)
}

func (idle *idleConnections) unlinkConnection(connection *clientConnection) {
	if connection.idleElement == nil {
		return
	}
	queue := idle.queues[connection.accountID]
	queue.Remove(connection.idleElement)
	connection.idleElement = nil
	if queue.Len() == 0 {
		delete(idle.queues, connection.accountID)
	}
}

// takeVictim returns the oldest connection of the account with the most, or nil. The caller gets its slot and
// must close it. It becomes an excess connection, so a request that has just arrived on it has no effect.
func (idle *idleConnections) takeVictim() (victim *clientConnection) {
	idle.mutex.Lock()
	defer idle.mutex.Unlock()
	maxCount := protectedIdleCount
	for _, queue := range idle.queues {
		if queue.Len() > maxCount {
			maxCount = queue.Len()
			victim = queue.Front().Value.(*clientConnection)
		}
	}
	if victim != nil {
		idle.unlinkConnection(victim)
		victim.isExcess = true
	}
	return victim
}

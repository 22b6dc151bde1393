package gateway

import (
	"container/list"
	"net/netip"
	"sync"
)

// protectedIdleCount idle connections always remain. Otherwise the new connections of a gateway full of
// active ones would evict each other before their first requests.
const protectedIdleCount = 32

// connectionOwner has the account of a connection's last authenticated request, or else its source address.
type connectionOwner struct {
	accountID uint64
	address   netip.Addr
}

// idleConnections has the connections that wait for a request. They count toward no account's share,
// so a full gateway evicts them.
type idleConnections struct {
	// mutex guards the following fields, and idleElement of every connection.
	mutex sync.Mutex
	// queues has non-empty lists of *clientConnection, oldest first, with totalCount elements.
	queues     map[connectionOwner]*list.List
	totalCount int
}

func newIdleConnections() *idleConnections {
	return &idleConnections{queues: make(map[connectionOwner]*list.List)}
}

// addConnection takes a connection that is not idle. Its owner must not change before removeConnection.
func (idle *idleConnections) addConnection(connection *clientConnection) {
	idle.mutex.Lock()
	defer idle.mutex.Unlock()
	if connection.isExcess {
		return
	}
	queue := idle.queues[connection.owner]
	if queue == nil {
		queue = list.New()
		idle.queues[connection.owner] = queue
	}
	connection.idleElement = queue.PushBack(connection)
	idle.totalCount++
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
	queue := idle.queues[connection.owner]
	queue.Remove(connection.idleElement)
	connection.idleElement = nil
	idle.totalCount--
	if queue.Len() == 0 {
		delete(idle.queues, connection.owner)
	}
}

// takeVictim returns the oldest connection of the owner with the most, or nil. The caller gets its slot and
// must close it. It becomes an excess connection, so a request that has just arrived on it has no effect.
func (idle *idleConnections) takeVictim() *clientConnection {
	idle.mutex.Lock()
	defer idle.mutex.Unlock()
	if idle.totalCount <= protectedIdleCount {
		return nil
	}
	var longest *list.List
	for _, queue := range idle.queues {
		if longest == nil || queue.Len() > longest.Len() {
			longest = queue
		}
	}
	victim := longest.Front().Value.(*clientConnection)
	idle.unlinkConnection(victim)
	victim.isExcess = true
	return victim
}

package gateway

import (
	"container/list"
	"net/netip"
	"sync"
)

const (
	// protectedIdleCount idle connections always remain. Otherwise the new connections of a gateway full of
	// active ones would evict each other before their first requests.
	protectedIdleCount = 32
	// ownerPrefixLength is that of the IPv6 addresses that one site gets.
	ownerPrefixLength = 48
)

// connectionOwner has the account of a connection's last authenticated request, or else its source address.
type connectionOwner struct {
	accountID uint64
	address   netip.Addr
	// isRefused holds only for refusedOwner.
	isRefused bool
}

// refusedOwner has the connections that wait in delayRefusal. Their eviction fails no further request.
var refusedOwner = connectionOwner{isRefused: true}

func newAddressOwner(address netip.Addr) connectionOwner {
	address = address.Unmap()
	if address.Is6() {
		address = netip.PrefixFrom(address, ownerPrefixLength).Masked().Addr()
	}
	return connectionOwner{address: address}
}

// idleConnections has the connections without an admitted request. They may wait for a request, for the body
// that precedes its authentication, or for the client to read a response. They count toward no account's share,
// so a full gateway evicts them.
type idleConnections struct {
	// mutex guards the following fields, and idleElement and idleOwner of every connection. It also orders
	// the changes of their isExcess.
	mutex sync.Mutex
	// queues has non-empty lists of *clientConnection, oldest first, with totalCount elements.
	queues     map[connectionOwner]*list.List
	totalCount int
}

func newIdleConnections() *idleConnections {
	return &idleConnections{queues: make(map[connectionOwner]*list.List)}
}

// addConnection makes connection the newest one of owner, unless it has no slot.
func (idle *idleConnections) addConnection(connection *clientConnection, owner connectionOwner) {
	idle.mutex.Lock()
	defer idle.mutex.Unlock()
	if connection.isExcess.Load() {
		return
	}
	idle.unlinkConnection(connection)
	queue := idle.queues[owner]
	if queue == nil {
		queue = list.New()
		idle.queues[owner] = queue
	}
	connection.idleElement = queue.PushBack(connection)
	connection.idleOwner = owner
	idle.totalCount++
}

// removeConnection accepts any connection. One that has a slot keeps it at least until the next addConnection.
func (idle *idleConnections) removeConnection(connection *clientConnection) (hasSlot bool) {
	idle.mutex.Lock()
	defer idle.mutex.Unlock()
	idle.unlinkConnection(connection)
	return !connection.isExcess.Load()
}

// takeSlot reports whether connection had a slot, which the caller then gets.
func (idle *idleConnections) takeSlot(connection *clientConnection) (hadSlot bool) {
	idle.mutex.Lock()
	defer idle.mutex.Unlock()
	idle.unlinkConnection(connection)
	return !connection.isExcess.Swap(true)
}

func (idle *idleConnections) unlinkConnection(connection *clientConnection) {
	if connection.idleElement == nil {
		return
	}
	queue := idle.queues[connection.idleOwner]
	queue.Remove(connection.idleElement)
	connection.idleElement = nil
	idle.totalCount--
	if queue.Len() == 0 {
		delete(idle.queues, connection.idleOwner)
	}
}

// takeVictim returns the oldest connection of refusedOwner, else of the owner with the most, or nil. The caller
// gets its slot and must close it. It becomes an excess connection, so no further request on it has an effect.
func (idle *idleConnections) takeVictim() *clientConnection {
	idle.mutex.Lock()
	defer idle.mutex.Unlock()
	selected := idle.queues[refusedOwner]
	if selected == nil {
		if idle.totalCount <= protectedIdleCount {
			return nil
		}
		selected = idle.findLongestQueue()
	}
	victim := selected.Front().Value.(*clientConnection)
	idle.unlinkConnection(victim)
	victim.isExcess.Store(true)
	return victim
}

func (idle *idleConnections) findLongestQueue() (longest *list.List) {
	for _, queue := range idle.queues {
		if longest == nil || queue.Len() > longest.Len() {
			longest = queue
		}
	}
	return longest
}

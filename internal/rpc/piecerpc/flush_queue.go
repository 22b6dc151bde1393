package piecerpc

import (
	"runtime"
	"sync"
)

const (
	// minBackloggedCalls counts unanswered calls, the new one included. From it on,
	// the write is deferred. Otherwise the request is written on the caller's goroutine.
	minBackloggedCalls = 2
	// connectionsPerFlusher bounds the writes that precede a deferred one.
	connectionsPerFlusher = 128
)

// flushQueue writes the requests of backlogged connections in turn. Requests that join
// a connection while it is queued share one system call and one wake-up of the node,
// which are most of the cost of a small piece (journal/data-path-speed.md). No timer
// is involved: a request waits only for other writes.
type flushQueue struct {
	goroutines *sync.WaitGroup

	mutex        sync.Mutex
	isClosed     bool
	connections  []*clientConnection
	flusherCount int
}

// addConnection makes a goroutine flush connection after this call.
func (queue *flushQueue) addConnection(connection *clientConnection) {
	if connection.isFlushQueued.Swap(true) {
		return
	}
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.isClosed {
		return
	}
	queue.connections = append(queue.connections, connection)
	if len(queue.connections) > queue.flusherCount*connectionsPerFlusher && queue.flusherCount < runtime.GOMAXPROCS(0) {
		queue.flusherCount++
		queue.goroutines.Go(queue.flushConnections)
	}
}

func (queue *flushQueue) flushConnections() {
	for connection := queue.takeConnection(); connection != nil; connection = queue.takeConnection() {
		// The flag is cleared first, so that a later request queues the connection again.
		connection.isFlushQueued.Store(false)
		connection.sender.flush()
	}
}

// takeConnection returns nil if the calling flusher is no longer needed.
func (queue *flushQueue) takeConnection() *clientConnection {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if len(queue.connections) <= (queue.flusherCount-1)*connectionsPerFlusher/2 {
		queue.flusherCount--
		return nil
	}
	connection := queue.connections[0]
	queue.connections[0], queue.connections = nil, queue.connections[1:]
	return connection
}

// close prevents the start of further goroutines.
func (queue *flushQueue) close() {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.isClosed = true
}

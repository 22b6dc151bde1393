package piecerpc

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/descriptorlimit"
	"github.com/nimbara/nimbara/internal/ids"
)

const (
	// clientIdleTimeout is below serverIdleTimeout, so that the client closes first.
	clientIdleTimeout = 5 * time.Minute
	// peerRetention is how long the TLS session of an unused node is kept.
	peerRetention = 6 * time.Hour
	// addressChangeDelay is how long a connection must be stalled before a call
	// that names another address replaces it. A responsive connection is kept,
	// since either address may be the outdated one.
	addressChangeDelay = time.Second
)

var (
	errPoolClosed = fmt.Errorf("pool is closed: %w", ErrLocal)
	errReplaced   = fmt.Errorf("closed by the pool: %w", ErrConnectionLost)
)

// PoolConfig configures a Pool. A zero field selects its default.
type PoolConfig struct {
	// MaxConnections includes dials. The default is three quarters of the
	// process's descriptor limit. At the limit, the least recently used idle
	// connection is closed.
	MaxConnections int
	// MaxConcurrentDials defaults to 256. See dialSlotLease.
	MaxConcurrentDials int
	// DialTimeout includes the handshake, and defaults to 5 s.
	DialTimeout time.Duration
	// DialFailureTTL is how long calls repeat the error of a failed dial instead
	// of dialing. It defaults to 500 ms.
	DialFailureTTL time.Duration
	// StallTimeout closes a connection that has unanswered requests and makes no
	// progress. It defaults to 30 s; callers set shorter limits with a context.
	StallTimeout time.Duration
	// Dial defaults to net.Dialer.DialContext.
	Dial DialFunc
}

// Pool sends calls over at most one connection per node. It is safe for
// concurrent use.
type Pool struct {
	config     PoolConfig
	dialer     dialer
	stopped    chan struct{}
	goroutines sync.WaitGroup
	flushes    flushQueue

	mutex    sync.RWMutex
	isClosed bool
	peers    map[ids.NodeID]*peer
	// recency lists each *clientConnection, most recently used first.
	recency list.List
}

// peer is the state of a node that outlives its connections.
type peer struct {
	connection *clientConnection
	sessions   sessionCache
	lastDial   time.Duration

	dialError       error
	dialErrorExpiry time.Duration
	failedAddress   string
}

// NewPool returns an empty pool. The caller must Close it.
func NewPool(config PoolConfig) *Pool {
	config.MaxConnections = cmp.Or(config.MaxConnections, descriptorlimit.GetLimit()*3/4)
	config.MaxConcurrentDials = cmp.Or(config.MaxConcurrentDials, 256)
	config.DialTimeout = cmp.Or(config.DialTimeout, 5*time.Second)
	config.DialFailureTTL = cmp.Or(config.DialFailureTTL, 500*time.Millisecond)
	config.StallTimeout = cmp.Or(config.StallTimeout, 30*time.Second)
	if config.Dial == nil {
		// StallTimeout and the idle timeouts replace TCP keep-alive probes.
		config.Dial = (&net.Dialer{KeepAlive: -1}).DialContext
	}
	pool := &Pool{
		config:  config,
		dialer:  dialer{dialTCP: config.Dial, timeout: config.DialTimeout, slots: make(chan struct{}, config.MaxConcurrentDials)},
		stopped: make(chan struct{}),
		peers:   make(map[ids.NodeID]*peer),
	}
	pool.flushes.goroutines = &pool.goroutines
	pool.goroutines.Go(pool.runMaintenance)
	return pool
}

// Close fails the outstanding calls with ErrLocal and waits for the pool's goroutines.
func (pool *Pool) Close() {
	pool.mutex.Lock()
	if !pool.isClosed {
		pool.isClosed = true
		close(pool.stopped)
	}
	pool.mutex.Unlock()
	for _, connection := range pool.listConnections() {
		connection.close(errPoolClosed)
	}
	pool.flushes.close()
	pool.goroutines.Wait()
}

// Start begins call without blocking on the network, and sends it to done exactly
// once, when it has completed. done should have capacity for all of its
// outstanding calls. The end of ctx cancels the call.
//
// A call whose connection breaks is repeated once on a new connection; gets and
// puts are idempotent.
func (pool *Pool) Start(ctx context.Context, call *Call, done chan<- *Call) {
	call.mutex.Lock()
	call.done = done
	if call.isComplete { // Cancel preceded Start.
		call.deliver()
		call.mutex.Unlock()
		return
	}
	err := getContextError(ctx)
	if err == nil {
		err = call.encodeRequest()
	}
	if err != nil {
		call.complete(err)
		call.mutex.Unlock()
		return
	}
	if ctx.Done() != nil {
		call.stopContext = context.AfterFunc(ctx, func() { call.fail(getContextError(ctx)) })
	}
	pool.submitAndUnlock(call)
}

// Do runs call to completion and returns call.Err.
func (pool *Pool) Do(ctx context.Context, call *Call) error {
	done := make(chan *Call, 1)
	pool.Start(ctx, call, done)
	return (<-done).Err
}

// IsConnected reports whether a call to node needs no handshake.
func (pool *Pool) IsConnected(node ids.NodeID) bool {
	pool.mutex.RLock()
	defer pool.mutex.RUnlock()
	known := pool.peers[node]
	return known != nil && known.connection != nil && known.connection.isEstablished.Load()
}

// GetConnectionCount returns the number of connections, including dials.
func (pool *Pool) GetConnectionCount() int {
	pool.mutex.RLock()
	defer pool.mutex.RUnlock()
	return pool.recency.Len()
}

// GetMaxConnections returns the effective PoolConfig.MaxConnections.
func (pool *Pool) GetMaxConnections() int { return pool.config.MaxConnections }

// Connect returns once the pool has a connection to node. An existing connection
// does not show that the node is responsive; Probe does.
func (pool *Pool) Connect(ctx context.Context, node Node) error {
	connection, err := pool.acquire(node)
	if err == nil {
		select {
		case <-connection.dialed:
			connection.mutex.Lock()
			err = connection.closeError
			connection.mutex.Unlock()
		case <-ctx.Done():
			err = getContextError(ctx)
		}
	}
	if err != nil {
		return &callError{address: node.Address, cause: err}
	}
	return nil
}

// Probe completes a new handshake with node.ID at node.Address, and disconnects.
func (pool *Pool) Probe(ctx context.Context, node Node) error {
	socket, _, err := pool.dialer.dial(ctx, node, nil)
	if err != nil {
		return &callError{address: node.Address, cause: err}
	}
	_ = socket.Close()
	return nil
}

// submitAndUnlock queues call, releases its mutex and writes the request.
func (pool *Pool) submitAndUnlock(call *Call) {
	var connection *clientConnection
	callCount, err := 0, errConnectionClosed
	for errors.Is(err, errConnectionClosed) {
		if connection, err = pool.acquire(call.Node); err == nil {
			callCount, err = connection.enqueue(call)
		}
	}
	if err != nil {
		call.complete(err)
	}
	call.mutex.Unlock()
	if callCount >= minBackloggedCalls {
		pool.flushes.addConnection(connection)
	} else if connection != nil {
		connection.sender.flush()
	}
}

// retryOrFail handles a call whose connection was closed with err.
func (pool *Pool) retryOrFail(call *Call, err error) {
	call.mutex.Lock()
	if !call.isComplete && !call.isRetried && errors.Is(err, ErrConnectionLost) {
		call.isRetried, call.connection = true, nil
		pool.submitAndUnlock(call)
		return
	}
	call.mutex.Unlock()
	call.fail(err)
}

// ExpireDialFailure makes the next call to the node id dial, even within
// DialFailureTTL of a failed dial.
func (pool *Pool) ExpireDialFailure(id ids.NodeID) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if known := pool.peers[id]; known != nil {
		known.dialErrorExpiry = 0
	}
}

// acquire returns the connection to node, which may still be dialing.
func (pool *Pool) acquire(node Node) (*clientConnection, error) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if pool.isClosed {
		return nil, errPoolClosed
	}
	known := pool.peers[node.ID]
	if known == nil {
		known = &peer{}
		pool.peers[node.ID] = known
	}
	if connection := known.connection; connection != nil {
		if connection.node.Address == node.Address || !connection.isStalledFor(addressChangeDelay) {
			pool.recency.MoveToFront(connection.element)
			return connection, nil
		}
		pool.evict(connection)
	}
	now := getMonotonicTime()
	if known.failedAddress == node.Address && now < known.dialErrorExpiry {
		return nil, known.dialError
	}
	if pool.recency.Len() >= pool.config.MaxConnections && !pool.evictIdleConnection() {
		return nil, fmt.Errorf("all %d connections have active calls: %w", pool.config.MaxConnections, ErrLocal)
	}
	known.lastDial, known.connection = now, pool.startConnection(node, &known.sessions)
	return known.connection, nil
}

func (pool *Pool) startConnection(node Node, sessions *sessionCache) *clientConnection {
	ctx, cancel := context.WithCancel(context.Background())
	connection := &clientConnection{
		pool: pool, node: node, cancelDial: cancel, dialed: make(chan struct{}), calls: make(map[uint32]*Call),
	}
	connection.recordProgress(getMonotonicTime())
	connection.sender.goroutines = &pool.goroutines
	connection.sender.onError = connection.closeAfterIOError
	connection.sender.onProgress = func() { connection.recordProgress(getMonotonicTime()) }
	connection.element = pool.recency.PushFront(connection)
	pool.goroutines.Go(func() { connection.dial(ctx, sessions) })
	return connection
}

func (connection *clientConnection) isStalledFor(duration time.Duration) bool {
	_, isWaiting, silence := connection.getActivity()
	return isWaiting && silence >= duration
}

// evictIdleConnection is called with mutex held.
func (pool *Pool) evictIdleConnection() bool {
	for element := pool.recency.Back(); element != nil; element = element.Prev() {
		connection := element.Value.(*clientConnection)
		if activeCount, _, _ := connection.getActivity(); activeCount == 0 {
			pool.evict(connection)
			return true
		}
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
	if known := pool.peers[connection.node.ID]; known != nil && known.connection == connection {
		known.connection = nil
		pool.recency.Remove(connection.element)
	}
}

func (pool *Pool) recordDialFailure(node Node, err error) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if known := pool.peers[node.ID]; known != nil {
		known.dialError, known.failedAddress = err, node.Address
		known.dialErrorExpiry = getMonotonicTime() + pool.config.DialFailureTTL
	}
}

func (pool *Pool) listConnections() []*clientConnection {
	pool.mutex.RLock()
	defer pool.mutex.RUnlock()
	connections := make([]*clientConnection, 0, pool.recency.Len())
	for element := pool.recency.Front(); element != nil; element = element.Next() {
		connections = append(connections, element.Value.(*clientConnection))
	}
	return connections
}

// runMaintenance enforces the stall and idle timeouts with one timer for the pool
// instead of one per call.
func (pool *Pool) runMaintenance() {
	ticker := time.NewTicker(pool.config.StallTimeout / 8)
	defer ticker.Stop()
	for {
		select {
		case <-pool.stopped:
			return
		case <-ticker.C:
		}
		for _, connection := range pool.listConnections() {
			switch _, isWaiting, silence := connection.getActivity(); {
			case isWaiting && silence >= pool.config.StallTimeout && connection.isEstablished.Load():
				connection.close(fmt.Errorf("no progress for %s: %w", silence.Round(time.Millisecond), ErrTimeout))
			case !isWaiting && silence >= clientIdleTimeout:
				connection.close(errReplaced)
			}
		}
		pool.deleteUnusedPeers()
	}
}

func (pool *Pool) deleteUnusedPeers() {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	now := getMonotonicTime()
	for id, known := range pool.peers {
		if known.connection == nil && now-known.lastDial > peerRetention {
			delete(pool.peers, id)
		}
	}
}

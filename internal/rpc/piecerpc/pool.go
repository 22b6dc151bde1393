package piecerpc

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/base/processlimit"
	"github.com/nimbara/nimbara/internal/model/ids"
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
	// defaultIdleReaders is above the size of a fleet whose connections are all busy.
	defaultIdleReaders = 512
)

var (
	errPoolClosed = fmt.Errorf("pool is closed: %w", ErrLocal)
	errReplaced   = fmt.Errorf("closed by the pool: %w", ErrConnectionLost)
)

// PoolConfig configures a Pool. A zero field selects its default.
type PoolConfig struct {
	// MaxConnections includes dials. The default is three quarters of the
	// process's descriptor limit. At the limit, an idle connection that has not
	// been used recently is closed.
	MaxConnections int
	// MaxIdleReaders connections have a goroutine while no call is unanswered, and
	// further ones start it for each call. It defaults to 512. The stacks of 15,000
	// take 100 MB, which every garbage collection scans.
	MaxIdleReaders int
	// MaxConcurrentDials defaults to 256. See dialPermitLease.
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
	// ReceivedSize, if not nil, is increased by the bytes that arrive, including those of handshakes.
	ReceivedSize *atomic.Int64
}

// Pool sends calls over at most one connection per node. It is safe for
// concurrent use.
type Pool struct {
	config     PoolConfig
	dialer     dialer
	stopped    chan struct{}
	goroutines sync.WaitGroup
	flushes    flushQueue
	probes     probeQueue
	// callbacks runs the arguments of StartFunc. They belong to the callers, so Close does not wait for them.
	callbacks *handlerPool
	watched   watchList
	// capacityTurn is full while a caller of WaitForCapacity polls.
	capacityTurn chan struct{}
	// saturatedUntil is the monotonic time until which IsSaturated is true, or 0.
	saturatedUntil atomic.Int64

	mutex    sync.RWMutex
	isClosed bool
	peers    map[ids.NodeID]*peer
	// Each *clientConnection is in one of these lists. Eviction examines their backs.
	retainedConnections list.List
	otherConnections    list.List
	// retainedNodes is the current list of WarmConnections, and retention is its number.
	retainedNodes []Node
	retention     uint64
	// reducedLimit replaces PoolConfig.MaxConnections until the monotonic time reducedUntil.
	reducedLimit int
	reducedUntil time.Duration
}

// peer is the state of a node that outlives its connections.
type peer struct {
	connection *clientConnection
	sessions   sessionCache
	lastDial   time.Duration
	// retention is the last value of Pool.retention at which the node was retained.
	retention uint64
	// nextProbeAt is the monotonic time before which no probe replaces a connection.
	nextProbeAt atomic.Int64
	// answeredAt is the monotonic time of the last response or handshake, or 0.
	answeredAt atomic.Int64
	// pinCount counts the unreleased results of PinNode. It rises only with Pool.mutex held.
	pinCount atomic.Int32

	dialError       error
	dialErrorExpiry time.Duration
	failedAddress   string
}

// NewPool returns an empty pool. The caller must Close it.
func NewPool(config PoolConfig) *Pool {
	config.MaxConnections = cmp.Or(config.MaxConnections, processlimit.GetDescriptorLimit()*3/4)
	config.MaxIdleReaders = cmp.Or(config.MaxIdleReaders, defaultIdleReaders)
	config.MaxConcurrentDials = cmp.Or(config.MaxConcurrentDials, 256)
	config.DialTimeout = cmp.Or(config.DialTimeout, 5*time.Second)
	config.DialFailureTTL = cmp.Or(config.DialFailureTTL, 500*time.Millisecond)
	config.StallTimeout = cmp.Or(config.StallTimeout, 30*time.Second)
	if config.Dial == nil {
		// StallTimeout and the idle timeouts replace TCP keep-alive probes.
		config.Dial = (&net.Dialer{KeepAlive: -1}).DialContext
	}
	pool := &Pool{
		config: config,
		dialer: dialer{
			dialTCP: config.Dial,
			timeout: config.DialTimeout,
			permits: make(chan struct{}, config.MaxConcurrentDials),

			receivedSize: config.ReceivedSize,
		},
		stopped:   make(chan struct{}),
		peers:     make(map[ids.NodeID]*peer),
		retention: 1,

		capacityTurn: make(chan struct{}, 1),
	}
	pool.callbacks = newHandlerPool(pool.stopped, nil)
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
	pool.startAndUnlock(ctx, call)
}

// StartFunc runs prepare, starts call, and runs onDone once it has completed. All of that happens on reused
// goroutines, so a call in progress needs none, and few stacks grow. Both functions may block.
func (pool *Pool) StartFunc(call *Call, prepare, onDone func()) {
	pool.callbacks.startTask(func() {
		prepare()
		call.mutex.Lock()
		call.onDone = onDone
		call.callbacks = pool.callbacks
		pool.startAndUnlock(context.Background(), call)
	})
}

// startAndUnlock is called with the mutex of call held.
func (pool *Pool) startAndUnlock(ctx context.Context, call *Call) {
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

// ConnectionState says what a call to a node costs.
type ConnectionState uint8

const (
	// Connected means that the call needs no handshake.
	Connected ConnectionState = iota
	// Expected means that it waits for a handshake that is in progress, or that
	// WarmConnections would start anyway.
	Expected
	// Disconnected means that it causes an additional handshake.
	Disconnected
)

// ConnectionStatus describes the connection to one node.
type ConnectionStatus struct {
	State ConnectionState
	// HandshakeDuration is one round trip plus at most the computation of TLS. It is
	// set only in the state Connected.
	HandshakeDuration time.Duration
	// ProgressAt is the last time at which the node sent or accepted bytes, or owed no answer. It is
	// the start of a dial in progress, and zero without one.
	ProgressAt time.Time
	// AnsweredAt is the time of the node's last response or handshake on any connection. Without one it is early.
	AnsweredAt time.Time
	// HasUnansweredCalls includes canceled ones, which a node answers too. It is set only in the state Connected.
	HasUnansweredCalls bool
	// IsUnreachable is set while the connection is stalled, once a further dial has failed too.
	IsUnreachable bool
}

// GetConnectionStatus returns the status of the connection to node.
func (pool *Pool) GetConnectionStatus(node ids.NodeID) ConnectionStatus {
	pool.mutex.RLock()
	defer pool.mutex.RUnlock()
	known := pool.peers[node]
	if known == nil {
		return ConnectionStatus{State: Disconnected}
	}
	status := ConnectionStatus{State: Expected, AnsweredAt: convertMonotonicTime(time.Duration(known.answeredAt.Load()))}
	connection := known.connection
	if connection == nil {
		if !pool.isRetained(known) {
			status.State = Disconnected
		}
		return status
	}
	status.ProgressAt = connection.getProgressTime()
	if connection.isEstablished.Load() {
		status.State = Connected
		status.HandshakeDuration = connection.socket.handshakeDuration
		status.HasUnansweredCalls = connection.hasUnansweredCalls.Load()
		status.IsUnreachable = connection.isUnreachable()
	}
	return status
}

// GetConnectionCount returns the number of connections, including dials.
func (pool *Pool) GetConnectionCount() int {
	pool.mutex.RLock()
	defer pool.mutex.RUnlock()
	return pool.countConnections()
}

// GetMaxConnections returns the effective PoolConfig.MaxConnections.
func (pool *Pool) GetMaxConnections() int { return pool.config.MaxConnections }

// Connect returns once the pool has a connection to node. An existing connection
// does not show that the node is responsive.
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
		call.isRetried = true
		call.connection = nil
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
	if connection := pool.findConnection(node); connection != nil {
		return connection, nil
	}
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if pool.isClosed {
		return nil, errPoolClosed
	}
	known := pool.ensurePeer(node.ID)
	if connection := known.connection; connection != nil {
		if connection.node.Address == node.Address || !connection.isStalledFor(addressChangeDelay) {
			connection.isRecentlyUsed.Store(true)
			return connection, nil
		}
		pool.evict(connection)
	}
	now := getMonotonicTime()
	if known.failedAddress == node.Address && now < known.dialErrorExpiry {
		return nil, known.dialError
	}
	var evicted *clientConnection
	if count := pool.countConnections(); count >= pool.getConnectionLimit(now) {
		evicted = pool.unlinkIdleConnection()
		if evicted == nil {
			pool.recordSaturation()
			return nil, fmt.Errorf("all %d connections have active calls: %w", count, ErrConnectionLimit)
		}
	}
	known.lastDial, known.connection = now, pool.startConnection(node, known, evicted)
	return known.connection, nil
}

// findConnection is the part of acquire that needs no exclusive lock.
func (pool *Pool) findConnection(node Node) *clientConnection {
	pool.mutex.RLock()
	defer pool.mutex.RUnlock()
	known := pool.peers[node.ID]
	if pool.isClosed || known == nil || known.connection == nil || known.connection.node.Address != node.Address {
		return nil
	}
	if !known.connection.isRecentlyUsed.Load() {
		known.connection.isRecentlyUsed.Store(true)
	}
	return known.connection
}

// ensurePeer is called with mutex held.
func (pool *Pool) ensurePeer(id ids.NodeID) *peer {
	known := pool.peers[id]
	if known == nil {
		known = &peer{}
		pool.peers[id] = known
	}
	return known
}

// startConnection closes evicted, unless it is nil, before the dial, which may need its descriptor.
func (pool *Pool) startConnection(node Node, known *peer, evicted *clientConnection) *clientConnection {
	ctx, cancel := context.WithCancel(context.Background())
	connection := &clientConnection{
		pool:         pool,
		node:         node,
		peer:         known,
		cancelDial:   cancel,
		dialed:       make(chan struct{}),
		calls:        make(map[uint32]*Call),
		pausesReader: pool.countConnections() >= pool.config.MaxIdleReaders,
	}
	connection.recordProgress(getMonotonicTime())
	connection.sender.goroutines = &pool.goroutines
	connection.sender.onError = connection.closeAfterIOError
	connection.sender.onProgress = func() { connection.recordProgress(getMonotonicTime()) }
	pool.assignList(connection)
	pool.goroutines.Go(func() {
		if evicted != nil {
			evicted.close(errReplaced)
		}
		connection.dial(ctx, &known.sessions)
	})
	return connection
}

func (pool *Pool) recordDialFailure(node Node, err error) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if known := pool.peers[node.ID]; known != nil {
		known.dialError = err
		known.failedAddress = node.Address
		known.dialErrorExpiry = getMonotonicTime() + pool.config.DialFailureTTL
	}
}

package grpcserver

import (
	"errors"
	"net"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/handshake"
)

var (
	errHandshakeTooLarge = errors.New("the TLS handshake exceeds maxHandshakeSize")
	// clockOrigin makes the times in this package monotonic.
	clockOrigin = time.Now()
)

// connection is an accepted TCP connection and its share of the limits.
type connection struct {
	handshake.Conn
	schedulers *handshakeSchedulers
	// handshakeAllowance is the number of bytes that the handshake may still read, and
	// negative after the handshake.
	handshakeAllowance int

	// mutex guards the fields below.
	mutex         sync.Mutex
	isClosed      bool
	source        source
	lastRequestAt time.Duration
	// countPool and memoryPool are nil for a process of the cluster.
	countPool, memoryPool *pool
	// requests is keyed by stream ID. A request lasts until its last frame is written,
	// so it includes a response that the client does not read.
	requests     map[uint32]request
	lastStreamID uint32
	// chargedSize is unsentSize, plus the sizes of requests, plus the decoded requests.
	chargedSize int64
	// unsentSize is an upper bound of the response bytes that gRPC has queued.
	unsentSize int64
}

type request struct {
	size       int64
	isReceived bool
	// progressAt is the time of the first frame, and then of the latest response frame.
	progressAt time.Duration
}

// handshakeSchedulers keeps coordinators, gateways, workers and operators from waiting behind a reconnecting fleet.
type handshakeSchedulers struct{ role, public *handshake.Scheduler }

// ScheduleHandshake implements peerauth.ScheduledConn.
func (c *connection) ScheduleHandshake(claimsRole bool) error {
	if claimsRole {
		return c.Schedule(c.schedulers.role)
	}
	return c.Schedule(c.schedulers.public)
}

func (c *connection) Read(buffer []byte) (int, error) {
	if c.handshakeAllowance < 0 {
		return c.Conn.Read(buffer)
	}
	if c.handshakeAllowance == 0 {
		return 0, errHandshakeTooLarge
	}
	readCount, err := c.Conn.Read(buffer[:min(len(buffer), c.handshakeAllowance)])
	c.handshakeAllowance -= readCount
	return readCount, err
}

// Close releases the connection's share of every limit. It is idempotent.
func (c *connection) Close() error {
	c.mutex.Lock()
	if c.countPool != nil {
		c.countPool.removeMember(c, 1)
	}
	if c.memoryPool != nil {
		c.memoryPool.removeMember(c, c.chargedSize)
	}
	c.isClosed = true
	c.countPool = nil
	c.memoryPool = nil
	c.mutex.Unlock()
	return c.Conn.Close()
}

func (c *connection) closeAtLimit(limitName string) {
	closedConnections.WithLabelValues(limitName).Inc()
	_ = c.Close() // It fails only for a closed connection.
}

// moveToPool counts the connection in target, which may be nil, instead of its current pool.
func (c *connection) moveToPool(target *pool, origin source) {
	c.mutex.Lock()
	if c.isClosed {
		c.mutex.Unlock()
		return
	}
	if c.countPool != nil {
		c.countPool.removeMember(c, 1)
	}
	c.countPool = target
	c.source = origin
	c.lastRequestAt = time.Since(clockOrigin)
	if target == nil {
		c.mutex.Unlock()
		return
	}
	target.addMember(c, 1)
	var excess *connection
	if origin.node != (ids.NodeID{}) {
		excess = target.addNodeMember(c, origin.node)
	}
	c.mutex.Unlock()
	if excess != nil {
		excess.closeAtLimit("connections_per_node")
	}
	target.enforceLimit()
}

func (c *connection) startMetering(memoryPool *pool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.requests = map[uint32]request{}
	if !c.isClosed {
		c.memoryPool = memoryPool
		memoryPool.addMember(c, 0)
	}
}

func (c *connection) recordRequest() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lastRequestAt = time.Since(clockOrigin)
}

func (c *connection) getActivity() (origin source, lastRequestAt int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.source, int64(c.lastRequestAt)
}

func (c *connection) getChargedSize() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.chargedSize
}

// updateCharge runs update with mutex held, and adds its result to the charged size.
func (c *connection) updateCharge(update func() (delta int64)) {
	c.mutex.Lock()
	delta, memoryPool := update(), c.memoryPool
	c.chargedSize += delta
	if memoryPool != nil {
		memoryPool.usage.Add(delta)
	}
	c.mutex.Unlock()
	if memoryPool != nil && delta > 0 {
		memoryPool.enforceLimit()
	}
}

func (c *connection) addCharge(delta int64) { c.updateCharge(func() int64 { return delta }) }

// chargeResponse charges size bytes until they are written or no request remains.
func (c *connection) chargeResponse(size int64) {
	c.updateCharge(func() int64 {
		if len(c.requests) == 0 {
			return 0
		}
		c.unsentSize += size
		return size
	})
}

func (c *connection) recordReceivedFrame(frame frameHeader) {
	c.updateCharge(func() int64 {
		current, isOpen := c.requests[frame.streamID]
		delta := int64(frame.payloadSize + frameOverhead)
		switch {
		case frame.kind == frameHeaders && frame.streamID > c.lastStreamID:
			c.lastStreamID = frame.streamID
			c.lastRequestAt = time.Since(clockOrigin)
			current.progressAt = c.lastRequestAt
			delta += requestOverhead
		case isOpen && frame.kind == frameReset:
			return -c.endRequest(frame.streamID)
		case !isOpen || frame.kind != frameData && frame.kind != frameContinuation:
			return 0
		}
		current.size = current.size + delta
		current.isReceived = current.isReceived || frame.endsStream
		c.requests[frame.streamID] = current
		return delta
	})
}

func (c *connection) recordSentFrame(frame frameHeader) {
	c.updateCharge(func() int64 {
		current, isOpen := c.requests[frame.streamID]
		switch {
		case isOpen && (frame.kind == frameReset || frame.endsStream):
			return -c.endRequest(frame.streamID)
		case !isOpen || frame.kind != frameData:
			return 0
		}
		if current.isReceived {
			current.progressAt = time.Since(clockOrigin)
			c.requests[frame.streamID] = current
		}
		sentSize := min(c.unsentSize, int64(frame.payloadSize))
		c.unsentSize -= sentSize
		return -sentSize
	})
}

// endRequest requires mutex, and returns the size that is no longer charged.
func (c *connection) endRequest(streamID uint32) (releasedSize int64) {
	releasedSize = c.requests[streamID].size
	delete(c.requests, streamID)
	if len(c.requests) == 0 {
		releasedSize = releasedSize + c.unsentSize
		c.unsentSize = 0
	}
	return releasedSize
}

// findExceededTimeout returns the name of a timeout that a request has exceeded, or "".
func (c *connection) findExceededTimeout(limits *Limits, now time.Duration) string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, current := range c.requests {
		switch elapsed := now - current.progressAt; {
		case !current.isReceived && elapsed > limits.ReceiveTimeout:
			return "receive_timeout"
		case elapsed > limits.ResponseTimeout:
			return "response_timeout"
		}
	}
	return ""
}

// meteredStream is the plaintext of a connection. gRPC has no hook for the bytes of an
// incomplete request or an unread response, so they are derived from the frame headers.
// gRPC reads on one goroutine, and writes on one at a time.
type meteredStream struct {
	net.Conn
	connection     *connection
	received, sent frameScanner
}

func (stream *meteredStream) Read(buffer []byte) (int, error) {
	readCount, err := stream.Conn.Read(buffer)
	stream.received.scanBytes(buffer[:readCount], stream.connection.recordReceivedFrame)
	return readCount, err
}

func (stream *meteredStream) Write(data []byte) (int, error) {
	writtenCount, err := stream.Conn.Write(data)
	stream.sent.scanBytes(data[:writtenCount], stream.connection.recordSentFrame)
	return writtenCount, err
}

package gateway

import (
	"container/list"
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/valyala/fasthttp"
)

const (
	// progressCheckCount is the number of times per stall timeout that a transfer is checked for progress.
	progressCheckCount = 8
	// lingerDuration lets a client that is still sending read the response. Closing a
	// socket with unread data resets the connection, which can discard the response.
	lingerDuration = 500 * time.Millisecond
	// peerTimeout is the time in which a client that has left without its FIN arriving is detected.
	peerTimeout = 20 * time.Second
)

// keepAliveConfig adds up to peerTimeout.
var keepAliveConfig = net.KeepAliveConfig{Enable: true, Idle: 5 * time.Second, Interval: 3 * time.Second, Count: 5}

// listenWithKeepAlive also configures the listening socket, whose options a connection inherits. So a
// client that leaves is detected while its connection is still in the accept queue of a paused gateway.
func listenWithKeepAlive(ctx context.Context, address string) (net.Listener, error) {
	config := net.ListenConfig{KeepAliveConfig: keepAliveConfig}
	config.Control = func(_, _ string, socket syscall.RawConn) error {
		var optionError error
		err := socket.Control(func(descriptor uintptr) { optionError = setKeepAlive(int(descriptor)) })
		return errors.Join(err, optionError)
	}
	// A Multipath TCP listener, which is Go's default, has these options only on recent kernels.
	config.SetMultipathTCP(false)
	return config.Listen(ctx, "tcp", address)
}

// clientConnection is the connection of an S3 client, below TLS.
type clientConnection struct {
	// Conn is socket without ReadFrom, which would bypass Write.
	net.Conn
	socket *net.TCPConn
	// address is the client's IP address and port.
	address      string
	stallTimeout time.Duration
	deliveries   *deliveryTracker
	// isStalled makes the writes after a timeout, such as the closing TLS alert, fail at once.
	isStalled     atomic.Bool
	hasUnreadBody atomic.Bool
	// isExcess is set for a connection beyond the limit, whose request is refused.
	isExcess atomic.Bool
	owner    connectionOwner
	// idleElement is nil outside idleConnections, and otherwise in the queue of idleOwner.
	idleElement *list.Element
	idleOwner   connectionOwner
	// deferred, once it is set, receives the writes, and Close has no effect.
	deferred atomic.Pointer[deferredResponse]
	// isPolling makes Read time out instead of waiting.
	isPolling bool

	// mutex orders the changes of the following fields, so that a stop interrupts no read of a body.
	mutex sync.Mutex
	// isActive is set from the end of a request's headers to the end of its response.
	isActive, isStopping atomic.Bool
	// stopped is closed when isStopping is set.
	stopped chan struct{}
}

func newClientConnection(socket *net.TCPConn, stallTimeout time.Duration) *clientConnection {
	limitUnsentBytes(socket)
	return &clientConnection{
		Conn: socket, socket: socket, stallTimeout: stallTimeout, deliveries: &deliveryTracker{socket: socket},
		address: socket.RemoteAddr().String(),
		owner:   newAddressOwner(socket.RemoteAddr().(*net.TCPAddr).AddrPort().Addr()),
		stopped: make(chan struct{}),
	}
}

func getClientConnection(exchange *fasthttp.RequestCtx) *clientConnection {
	return unwrapConnection(exchange.Conn())
}

func unwrapConnection(connection net.Conn) *clientConnection {
	if secured, isTLS := connection.(*tlsConnection); isTLS {
		return secured.transport
	}
	return connection.(*clientConnection)
}

func (connection *clientConnection) setActive(isActive bool) {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	connection.isActive.Store(isActive)
}

// stopWhenIdle makes the wait for a request time out, now or after the active one.
func (connection *clientConnection) stopWhenIdle() {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	if !connection.isStopping.Swap(true) {
		close(connection.stopped)
	}
	if !connection.isActive.Load() {
		_ = connection.SetReadDeadline(time.Now()) // It fails only for a closed socket.
	}
}

// Read marks the end of a response: fasthttp flushes each one before it waits for the next request.
func (connection *clientConnection) Read(destination []byte) (int, error) {
	if connection.isPolling {
		return readAvailableBytes(connection.socket, destination)
	}
	connection.deliveries.markFlushed()
	if connection.isStopping.Load() && !connection.isActive.Load() {
		return 0, os.ErrDeadlineExceeded
	}
	return connection.Conn.Read(destination)
}

func (connection *clientConnection) Write(data []byte) (int, error) {
	if response := connection.deferred.Load(); response != nil {
		response.output = append(response.output, data...)
		return len(data), nil
	}
	return connection.writeSocket(data)
}

func (connection *clientConnection) writeSocket(data []byte) (int, error) {
	writtenSize, err := connection.writeUntilStalled(data)
	connection.deliveries.addWrittenBytes(writtenSize)
	if err != nil {
		connection.deliveries.markAborted()
	}
	return writtenSize, err
}

// writeUntilStalled fails once the socket has accepted no byte for stallTimeout. A single deadline
// cannot measure that: the kernel wakes a writer only after much of its buffer has drained.
// It counts checks instead of time, so that a pause of this process is not taken for a stall.
func (connection *clientConnection) writeUntilStalled(data []byte) (writtenSize int, err error) {
	stalledCheckCount := 0
	for !connection.isStalled.Load() {
		err := connection.SetWriteDeadline(time.Now().Add(connection.stallTimeout / progressCheckCount))
		if err != nil {
			return writtenSize, err
		}
		size, err := connection.Conn.Write(data[writtenSize:])
		writtenSize += size
		switch {
		case !errors.Is(err, os.ErrDeadlineExceeded):
			return writtenSize, err
		case size > 0:
			stalledCheckCount = 0
		default:
			stalledCheckCount++
			connection.isStalled.Store(stalledCheckCount == progressCheckCount)
		}
	}
	return writtenSize, os.ErrDeadlineExceeded
}

func (connection *clientConnection) Close() error {
	if connection.deferred.Load() != nil {
		return nil
	}
	return connection.closeSocket()
}

// abortTransfers ends every wait for the client. A connection with a deferred response has none.
func (connection *clientConnection) abortTransfers() {
	if connection.deferred.Load() == nil {
		_ = connection.socket.Close() // It may be closed already.
	}
}

func (connection *clientConnection) closeSocket() error {
	connection.deliveries.finishChunks()
	if connection.hasUnreadBody.Load() && connection.socket.CloseWrite() == nil {
		time.Sleep(lingerDuration)
	}
	return connection.Conn.Close()
}

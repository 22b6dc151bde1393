package piecerpc

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/base/fairshare"
)

// serverConnection is one accepted connection. Canceling ctx closes it.
type serverConnection struct {
	server *Server
	// clientID is also the fairshare account of ctx.
	clientID   uint64
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines *sync.WaitGroup
	handlers   *handlerPool
	socket     *socket
	sender     sender
	// responseBudgets keeps a client that stops reading from holding all memory.
	responseBudgets budgets
	// transferSlots keeps it from holding all permits of the link.
	transferSlots transferSlots
	// firstOrder is the start of the request that is being admitted.
	firstOrder [order.OrderSize]byte
	// lastFrame is a monotonic time.
	lastFrame atomic.Int64
	// receiver belongs to the reading goroutine. Its acknowledger also flushes inline responses.
	receiver receiver
	// hasBackground is set from the first background request on.
	hasBackground atomic.Bool

	// mutex guards calls, which has each request from its first frame until its
	// response is written. It is acquired after the sender's mutex.
	mutex sync.Mutex
	calls map[uint32]*serverCall
}

func newServerConnection(
	ctx context.Context, server *Server, accepted net.Conn, handlers *handlerPool,
) *serverConnection {
	connection := &serverConnection{
		server:     server,
		goroutines: handlers.goroutines,
		handlers:   handlers,
		socket:     newSocket(accepted),
		calls:      make(map[uint32]*serverCall),
		clientID:   getClientID(accepted),
		// One account gets three quarters of a semaphore, which is a quarter of MemoryLimit here.
		responseBudgets: budgets{fairshare.NewSemaphore(server.config.MemoryLimit / 3), server.responseBudget},
		transferSlots:   newTransferSlots(),
	}
	connection.ctx, connection.cancel = context.WithCancel(fairshare.WithAccount(ctx, connection.clientID))
	connection.sender.goroutines = handlers.goroutines
	connection.sender.usesShortRecords = true
	connection.sender.onError = func(error) { connection.cancel() }
	connection.recordFrame(getMonotonicTime())
	context.AfterFunc(connection.ctx, func() { _ = accepted.Close() })
	return connection
}

func (connection *serverConnection) recordFrame(now time.Duration) {
	connection.lastFrame.Store(int64(now))
}

func (connection *serverConnection) isIdle() bool {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	return len(connection.calls) == 0
}

func (connection *serverConnection) start() {
	stream := tls.Server(connection.socket, connection.server.config.TLS)
	ctx, cancel := context.WithTimeout(connection.ctx, handshakeTimeout)
	defer cancel()
	if err := stream.HandshakeContext(ctx); err != nil {
		connection.close(err)
		return
	}
	connection.socket.direct.resumeDelayedAcks()
	connection.sender.start(connection.socket, stream, connection.server.uplink)
	// A new goroutine does not keep the stack that the handshake has grown.
	connection.goroutines.Go(func() { connection.close(connection.readRequests(stream)) })
}

func (connection *serverConnection) close(cause error) {
	if errors.Is(cause, ErrProtocol) {
		connection.server.config.Logger.Debug("closing piece connection",
			"peer", connection.socket.RemoteAddr(), "error", cause)
	}
	connection.cancel()
	_ = connection.socket.Close()
	connection.sender.close()
	connection.server.remove(connection)
}

func (connection *serverConnection) readRequests(stream *tls.Conn) error {
	connection.receiver = receiver{
		acknowledger: acknowledger{sender: &connection.sender},
		stream:       stream,
		admit:        connection.admitRequest,
		prefix:       connection.firstOrder[:],
		onFrame:      connection.recordFrame,
		deadline:     &connection.socket.readDeadline,
	}
	connection.socket.beforeRead = connection.receiver.acknowledger.flushSender
	defer connection.receiver.close()
	for {
		message, err := connection.receiver.readMessage()
		if err != nil {
			return err
		}
		connection.mutex.Lock()
		call := connection.calls[message.header.callID]
		connection.mutex.Unlock()
		if message.header.kind == frameCancel {
			if call != nil {
				call.interrupt()
			}
			continue
		}
		if err := call.dispatch(message); err != nil {
			call.releaseMessage()
			return err
		}
	}
}

func (connection *serverConnection) admitRequest(header frameHeader) (*buffer, error) {
	if header.kind == frameCancel {
		return nil, nil
	}
	if header.kind != frameGet && header.kind != framePut {
		return nil, fmt.Errorf("unexpected frame of kind %d for call %d: %w", header.kind, header.callID, ErrProtocol)
	}
	if err := connection.addCall(header.callID); err != nil {
		return nil, err
	}
	connection.classifyClient(header.priority)
	limits := budgets{connection.server.smallRequestBudget}
	if header.size > maxFramePayload {
		limits = budgets{connection.server.largeRequestBudget}
	}
	if !connection.hasValidFirstOrder(header) {
		limits = budgets{connection.server.unauthorizedBudget, limits[0]}
	}
	if payload := limits.tryAllocate(connection.ctx, header.size, callOverhead); payload != nil {
		return payload, nil
	}
	connection.receiver.acknowledger.flushSender()
	return limits.allocate(connection.ctx, header.size, callOverhead), nil
}

// classifyClient takes the priority of a request.
func (connection *serverConnection) classifyClient(priority Priority) {
	switch {
	case connection.hasBackground.Load():
	case priority == Foreground:
		connection.server.uplink.recordCustomer(time.Duration(connection.lastFrame.Load()))
	default:
		// The earlier requests of this connection were audits.
		connection.hasBackground.Store(true)
		connection.server.findLastCustomer()
	}
}

func (connection *serverConnection) hasValidFirstOrder(header frameHeader) bool {
	isOrderValid := connection.server.config.IsOrderValid
	if isOrderValid == nil {
		return true
	}
	first, err := order.ParseOrder(connection.firstOrder[:min(header.size, order.OrderSize)])
	action := order.ActionGet
	if header.kind == framePut {
		action = order.ActionPut
	}
	return err == nil && isOrderValid(first, action)
}

func (connection *serverConnection) addCall(callID uint32) error {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	if connection.calls[callID] != nil || len(connection.calls) >= MaxCallsPerConnection {
		return fmt.Errorf("call %d is a duplicate or exceeds %d unanswered calls: %w",
			callID, MaxCallsPerConnection, ErrProtocol)
	}
	connection.calls[callID] = &serverCall{connection: connection, id: callID}
	return nil
}

package piecerpc

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// clientConnection is the pool's connection to one node, from the start of the
// dial. Calls queue in its sender until the handshake ends.
type clientConnection struct {
	pool *Pool
	node Node
	// element is the position in poolList. Pool.mutex guards both, and *peer.
	poolList *list.List
	element  *list.Element
	peer     *peer
	// isRecentlyUsed is set by each call after the first, and cleared by eviction.
	isRecentlyUsed atomic.Bool
	cancelDial     context.CancelFunc
	// dialed is closed once isEstablished or closeError is set.
	dialed        chan struct{}
	isEstablished atomic.Bool
	// lastProgress is the monotonic time of the last received bytes, of the last
	// accepted fragment, or at which calls became non-empty.
	lastProgress atomic.Int64
	// hasUnansweredCalls is set while calls is not empty.
	hasUnansweredCalls atomic.Bool
	// probedProgress is the value of lastProgress at the last probe.
	probedProgress atomic.Int64
	// failedProbeProgress is the value of lastProgress at the last probe whose dial failed.
	failedProbeProgress atomic.Int64
	sender              sender
	// backgroundSize counts the received bytes that no Call.BackgroundSize has reported.
	backgroundSize atomic.Int64
	// isFlushQueued is set while the connection is in Pool.flushes.
	isFlushQueued atomic.Bool
	// receiver belongs to the goroutine of readResponses.
	receiver receiver
	// pausesReader is set if that goroutine ends whenever no call is unanswered. The
	// next call then detects a connection that the node has closed, and is retried.
	pausesReader bool

	mutex          sync.Mutex
	socket         *socket
	closeError     error
	lastCallID     uint32
	isReaderPaused bool
	// isWatched is set while the connection is in Pool.watched, or about to be passed to renewWatch.
	isWatched bool
	// calls has every request that the node has yet to answer. An abandoned one
	// maps to nil, and activeCount counts the others.
	calls       map[uint32]*Call
	activeCount int
	// busySince is the monotonic time at which calls last became non-empty or one was abandoned, so that bytes
	// entered the buffers of the path. It is 0 after a keep-alive frame.
	busySince time.Duration
}

var errConnectionClosed = errors.New("connection closed")

// enqueue adds call, whose mutex is held, and returns the number of unanswered calls.
// The caller flushes the sender.
func (connection *clientConnection) enqueue(call *Call) (callCount int, err error) {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	switch {
	case connection.closeError != nil:
		return 0, errConnectionClosed
	case len(connection.calls) >= MaxCallsPerConnection:
		return 0, fmt.Errorf("%d calls are unanswered: %w", len(connection.calls), ErrBusy)
	case len(connection.calls) == 0:
		connection.recordProgress(getMonotonicTime())
		connection.busySince = getMonotonicTime()
		connection.hasUnansweredCalls.Store(true)
	}
	if !connection.isWatched {
		connection.isWatched = true
		connection.pool.watched.addConnection(connection)
	}
	for isUsed := true; isUsed; {
		connection.lastCallID++
		_, isUsed = connection.calls[connection.lastCallID]
	}
	call.connection = connection
	call.request.header.callID = connection.lastCallID
	connection.calls[connection.lastCallID] = call
	connection.activeCount++
	connection.sender.enqueue(&call.request)
	if connection.isReaderPaused {
		connection.isReaderPaused = false
		connection.pool.goroutines.Go(connection.runReader)
	}
	return len(connection.calls), nil
}

// abandon detaches call, whose mutex is held.
func (connection *clientConnection) abandon(call *Call) {
	callID := call.request.header.callID
	connection.mutex.Lock()
	withdrawn := connection.sender.withdraw(&call.request)
	if connection.calls[callID] != call {
		connection.mutex.Unlock()
		return
	}
	connection.activeCount--
	connection.calls[callID] = nil
	connection.busySince = getMonotonicTime()
	switch withdrawn {
	case withdrawnUnsent:
		connection.deleteCall(callID)
	case notQueued:
		connection.sender.enqueueCancel(callID)
	case withdrawnIncomplete:
	}
	connection.mutex.Unlock()
	// The cancel frame of a small call travels with the next request.
	if withdrawn == withdrawnIncomplete || !call.isSmall() {
		connection.sender.flush()
	}
}

// sendKeepAlive restarts both idle timeouts. The node ignores a cancel frame for a call
// that it has answered.
func (connection *clientConnection) sendKeepAlive() {
	connection.mutex.Lock()
	if len(connection.calls) == 0 {
		connection.sender.enqueueCancel(connection.lastCallID)
		connection.busySince = 0
		connection.recordProgress(getMonotonicTime())
	}
	connection.mutex.Unlock()
	connection.sender.flush()
}

func (connection *clientConnection) recordProgress(now time.Duration) {
	connection.lastProgress.Store(int64(now))
}

// recordAnswer follows recordProgress.
func (connection *clientConnection) recordAnswer() {
	connection.peer.answeredAt.Store(connection.lastProgress.Load())
}

func (connection *clientConnection) getProgressTime() time.Time {
	return convertMonotonicTime(time.Duration(connection.lastProgress.Load()))
}

// getActivity returns the number of calls with a waiting caller, whether any
// request is unanswered, and the time since the last progress.
func (connection *clientConnection) getActivity() (activeCount int, isWaiting bool, idleTime time.Duration) {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	return connection.activeCount, len(connection.calls) > 0, getMonotonicTime() - time.Duration(
		connection.lastProgress.Load(),
	)
}

func (connection *clientConnection) dial(ctx context.Context, sessions tls.ClientSessionCache) {
	defer close(connection.dialed)
	defer connection.cancelDial()
	socket, stream, err := connection.pool.dialer.dial(ctx, connection.node, sessions)
	if err != nil {
		lacksDescriptor := errors.Is(err, ErrConnectionLimit)
		if ctx.Err() == nil && !lacksDescriptor {
			connection.pool.recordDialFailure(connection.node, err)
		}
		if lacksDescriptor {
			connection.pool.remove(connection)
			connection.pool.recordDescriptorShortage()
		}
		connection.close(err)
		return
	}
	connection.mutex.Lock()
	isClosed := connection.closeError != nil
	connection.socket = socket
	connection.mutex.Unlock()
	if isClosed {
		_ = socket.Close()
		return
	}
	connection.recordProgress(getMonotonicTime())
	connection.recordAnswer()
	connection.isEstablished.Store(true)
	socket.onProgress = connection.sender.onProgress
	connection.sender.start(socket, stream, newDownlink())
	// A response has no minimum rate. The pool's StallTimeout limits the time without progress.
	connection.receiver = receiver{
		stream: stream, admit: connection.admitResponse, acknowledger: acknowledger{sender: &connection.sender},
		backgroundSize: &connection.backgroundSize,
	}
	socket.stagesReads = true
	socket.beforeRead = connection.receiver.acknowledger.flushSender
	// A new goroutine does not keep the stack that the handshake has grown.
	connection.pool.goroutines.Go(connection.runReader)
}

func (connection *clientConnection) runReader() {
	if err := connection.readResponses(); err != nil {
		connection.receiver.close()
		connection.closeAfterIOError(err)
	}
}

// tryPauseReader reports whether the reader must end, for enqueue to start another.
func (connection *clientConnection) tryPauseReader() bool {
	if !connection.pausesReader {
		return false
	}
	connection.receiver.acknowledger.flushSender()
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	connection.isReaderPaused = len(connection.calls) == 0
	if connection.isReaderPaused {
		connection.socket.releaseStaging()
	}
	return connection.isReaderPaused
}

// readResponses returns nil after tryPauseReader.
func (connection *clientConnection) readResponses() error {
	for !connection.tryPauseReader() {
		message, err := connection.receiver.readMessage()
		if err != nil {
			return err
		}
		connection.recordAnswer()
		if message.isAborted {
			continue // A refusal follows.
		}
		call := connection.takeCall(message.header.callID)
		switch {
		case call == nil:
			message.payload.release()
		case message.payload == nil:
			call.fail(ErrBusy)
		default:
			if err := call.succeed(message); err != nil {
				return err
			}
		}
	}
	return nil
}

func (connection *clientConnection) admitResponse(header frameHeader) (*buffer, error) {
	connection.mutex.Lock()
	call, found := connection.calls[header.callID]
	connection.mutex.Unlock()
	switch {
	case !found || (header.kind != frameResponse && header.kind != frameRefusal):
		return nil, fmt.Errorf("unexpected frame of kind %d for call %d: %w", header.kind, header.callID, ErrProtocol)
	case call == nil || header.kind == frameRefusal:
		return nil, nil
	case header.size > call.responseLimit:
		return nil, fmt.Errorf("response has %d bytes, expected at most %d: %w",
			header.size, call.responseLimit, ErrProtocol)
	case call.hasLargeGet && header.size > maxFramePayload:
		return &buffer{split: &splitResponse{remainingSize: int64(header.size)}}, nil
	}
	return newBuffer(header.size), nil
}

func (connection *clientConnection) takeCall(callID uint32) *Call {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	call := connection.calls[callID]
	connection.deleteCall(callID)
	if call != nil {
		connection.activeCount--
	}
	return call
}

// deleteCall is called with mutex held.
func (connection *clientConnection) deleteCall(callID uint32) {
	delete(connection.calls, callID)
	connection.hasUnansweredCalls.Store(len(connection.calls) > 0)
}

func (connection *clientConnection) closeAfterIOError(err error) {
	switch {
	case errors.Is(err, ErrProtocol):
	case errors.Is(err, os.ErrDeadlineExceeded):
		err = fmt.Errorf("%w: %w", ErrTimeout, err)
	default:
		err = fmt.Errorf("%w: %w", ErrConnectionLost, err)
	}
	connection.close(err)
}

// close fails the active calls with err, or retries them once if it is
// ErrConnectionLost. The caller holds no mutex.
func (connection *clientConnection) close(err error) {
	connection.pool.remove(connection)
	connection.mutex.Lock()
	if connection.closeError != nil {
		connection.mutex.Unlock()
		return
	}
	calls, socket := connection.calls, connection.socket
	connection.closeError = err
	connection.calls = nil
	connection.activeCount = 0
	connection.sender.close()
	connection.mutex.Unlock()

	connection.cancelDial()
	if socket != nil {
		_ = socket.Close()
	}
	for _, call := range calls {
		if call != nil {
			connection.pool.retryOrFail(call, err)
		}
	}
}

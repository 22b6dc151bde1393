package gateway

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
)

const (
	// acknowledgementCheckInterval limits a connection to one system call for metering per interval.
	acknowledgementCheckInterval = 500 * time.Millisecond
	// finalAcknowledgementTimeout is the time for which a closing connection waits for the
	// acknowledgement of a complete response. Later ones are not charged.
	finalAcknowledgementTimeout = 2 * time.Second
)

// bodyChunk is a part of a response body that the client has not acknowledged.
type bodyChunk struct {
	size int
	// endOffset is an upper bound of the chunk's end in the TCP stream. It is set once the chunk is written.
	endOffset int64
	record    func()
}

// deliveryTracker meters the body chunks of one connection when the client's TCP acknowledges
// them, so that the bytes that a broken connection loses are not charged.
type deliveryTracker struct {
	socket    *net.TCPConn
	isAborted atomic.Bool

	// mutex guards the following fields.
	mutex sync.Mutex
	// buffered has the chunks that may still be in this process, and written those that the socket
	// has accepted. Both are in stream order.
	buffered, written []bodyChunk
	// writtenSize counts the bytes of the TCP stream, with headers and TLS records.
	writtenSize      int64
	isCheckScheduled bool
}

// addChunk implements servicereport.Recipient.DeferUntilReceived. It precedes the write of its
// chunk, and follows that of the earlier ones.
func (tracker *deliveryTracker) addChunk(size int, record func()) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	tracker.markWritten(writeBufferSize)
	tracker.buffered = append(tracker.buffered, bodyChunk{size: size, record: record})
}

func (tracker *deliveryTracker) addWrittenBytes(size int) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	tracker.writtenSize += int64(size)
}

// markFlushed states that the write buffer is empty, unless the response was aborted.
func (tracker *deliveryTracker) markFlushed() {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	tracker.markWritten(0)
}

// markAborted states that the buffered chunks are lost.
func (tracker *deliveryTracker) markAborted() { tracker.isAborted.Store(true) }

// markWritten moves the buffered chunks that precede the last bufferedSize bytes. It requires mutex.
func (tracker *deliveryTracker) markWritten(bufferedSize int) {
	if tracker.isAborted.Load() {
		return
	}
	chunkCount := len(tracker.buffered)
	for chunkCount > 0 && bufferedSize > 0 {
		chunkCount--
		bufferedSize -= tracker.buffered[chunkCount].size
	}
	for _, chunk := range tracker.buffered[:chunkCount] {
		chunk.endOffset = tracker.writtenSize
		tracker.written = append(tracker.written, chunk)
	}
	tracker.buffered = slices.Delete(tracker.buffered, 0, chunkCount)
	tracker.scheduleCheck()
}

// scheduleCheck requires mutex.
func (tracker *deliveryTracker) scheduleCheck() {
	if tracker.isCheckScheduled || len(tracker.written) == 0 {
		return
	}
	tracker.isCheckScheduled = true
	time.AfterFunc(acknowledgementCheckInterval, func() {
		tracker.recordAcknowledgedChunks()
		tracker.mutex.Lock()
		defer tracker.mutex.Unlock()
		tracker.isCheckScheduled = false
		tracker.scheduleCheck()
	})
}

// recordAcknowledgedChunks discards the written chunks if the socket is closed.
func (tracker *deliveryTracker) recordAcknowledgedChunks() (remainingCount int) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	if len(tracker.written) == 0 {
		return 0
	}
	var unacknowledgedSize int
	var queryErr error
	err := controlSocket(tracker.socket, func(descriptor uintptr) {
		unacknowledgedSize, queryErr = getUnacknowledgedSize(descriptor)
	})
	if err != nil || queryErr != nil {
		tracker.written = nil
		return 0
	}
	// A write in progress is not yet in writtenSize, which can only lower the result.
	acknowledgedSize := tracker.writtenSize - int64(unacknowledgedSize)
	chunkCount := 0
	for chunkCount < len(tracker.written) && tracker.written[chunkCount].endOffset <= acknowledgedSize {
		tracker.written[chunkCount].record()
		chunkCount++
	}
	tracker.written = slices.Delete(tracker.written, 0, chunkCount)
	return len(tracker.written)
}

// finishChunks precedes the close of the socket. It waits for the end of the last response, which
// would otherwise be free for a client that sends "Connection: close".
func (tracker *deliveryTracker) finishChunks() {
	tracker.markFlushed()
	if tracker.recordAcknowledgedChunks() == 0 || tracker.isAborted.Load() || tracker.socket.CloseWrite() != nil {
		return
	}
	tracker.addWrittenBytes(1) // The FIN has a sequence number.
	deadline := time.Now().Add(finalAcknowledgementTimeout)
	for delay := time.Millisecond; time.Now().Before(deadline); delay = poll.DoubleDelay(delay, 0, finalAcknowledgementTimeout) {
		time.Sleep(delay)
		isClosed := isPeerClosed(tracker.socket)
		if tracker.recordAcknowledgedChunks() == 0 || isClosed {
			return
		}
	}
}

package piecerpc

import (
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/base/bufferpool"
)

const (
	// frameTimeout bounds the time in which a node receives one frame, and in which a peer accepts no byte.
	frameTimeout = 15 * time.Second
	// progressInterval is how often a blocked write reports the bytes that the peer has accepted.
	progressInterval = 200 * time.Millisecond
	// maxPendingBytes holds one encrypted batch, which grows by 2 KiB in short records, plus the records that TLS
	// sends by itself.
	maxPendingBytes = maxBatchSize + 6<<10
)

var processStart = time.Now()

// getMonotonicTime returns the time since processStart.
func getMonotonicTime() time.Duration { return time.Since(processStart) }

// convertMonotonicTime returns the time at which getMonotonicTime returns monotonic.
func convertMonotonicTime(monotonic time.Duration) time.Time { return processStart.Add(monotonic) }

// socket lies under the TLS connection. After startBuffering, Write only collects
// records, so a batch of frames costs one system call instead of one per 16 KiB
// record, and a TLS write never blocks.
type socket struct {
	net.Conn
	direct directIO
	// handshakeDuration is set by the dialer.
	handshakeDuration time.Duration
	// onProgress, if not nil, is called when bytes arrive, and when the peer accepts bytes that had to wait. It
	// is set before the first read or write after the handshake.
	onProgress func()
	// receivedSize is PoolConfig.ReceivedSize.
	receivedSize *atomic.Int64

	// These fields belong to the reading goroutine.
	readDeadline    time.Duration // in monotonic time; 0 is none
	appliedDeadline time.Duration
	beforeRead      func()
	records         tlsRecordTracker
	// stagesReads is set for a client after the handshake.
	stagesReads bool
	// unread has been received, but not passed to TLS. It is the end of staging, unless that is nil.
	unread  []byte
	staging *bufferpool.Buffer

	mutex       sync.Mutex
	isBuffering bool
	pending     *bufferpool.Buffer

	// unsent is the remainder of the batch in flushing. Both belong to the
	// goroutine that drains the sender.
	flushing *bufferpool.Buffer
	unsent   []byte
}

func newSocket(connection net.Conn) *socket {
	created := &socket{Conn: connection}
	created.direct.initialize(connection)
	return created
}

func (socket *socket) startBuffering() {
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	socket.isBuffering = true
}

func (socket *socket) Read(destination []byte) (int, error) {
	if len(socket.unread) > 0 {
		return socket.takeRecord(destination), nil
	}
	if socket.beforeRead != nil {
		socket.beforeRead()
	}
	if err := socket.applyReadDeadline(); err != nil {
		return 0, err
	}
	// After a full record the input buffer has grown, and staging would only add a copy.
	if !socket.stagesReads || socket.records.hasFullRecord || !socket.direct.canReadPooled() {
		size, err := socket.direct.read(destination)
		socket.countReceivedBytes(size)
		socket.records.addBytes(destination[:size])
		return size, err
	}
	staging, err := socket.direct.readPooled(stagingSize)
	if err != nil {
		return 0, err
	}
	socket.staging = staging
	socket.unread = staging.Bytes
	socket.countReceivedBytes(len(staging.Bytes))
	return socket.takeRecord(destination), nil
}

// takeRecord moves unread bytes to destination, at most to the end of their first record.
func (socket *socket) takeRecord(destination []byte) int {
	size := socket.records.addRecordBytes(socket.unread[:min(len(socket.unread), len(destination))])
	copy(destination, socket.unread[:size])
	socket.unread = socket.unread[size:]
	if len(socket.unread) == 0 {
		socket.releaseStaging()
	}
	return size
}

// releaseStaging keeps a copy of the unread bytes.
func (socket *socket) releaseStaging() {
	socket.unread = append([]byte(nil), socket.unread...)
	socket.staging.Release()
	socket.staging = nil
}

// applyReadDeadline has a tolerance of an eighth, because moving a runtime timer can wake a thread.
func (socket *socket) applyReadDeadline() error {
	// TLS hides the start of a frame from the receiver until its record is complete.
	if socket.readDeadline != 0 && socket.records.hasIncompleteRecord() {
		socket.readDeadline = min(socket.readDeadline, getMonotonicTime()+frameTimeout)
	}
	deadline := socket.readDeadline
	if deadline == socket.appliedDeadline ||
		(deadline != 0 && (deadline-socket.appliedDeadline).Abs() <= (deadline-getMonotonicTime())/8) {
		return nil
	}
	var expiry time.Time
	if deadline != 0 {
		expiry = convertMonotonicTime(deadline)
	}
	socket.appliedDeadline = deadline
	return socket.SetReadDeadline(expiry)
}

func (socket *socket) countReceivedBytes(size int) {
	if size > 0 {
		socket.reportProgress()
	}
	if socket.receivedSize != nil {
		socket.receivedSize.Add(int64(size))
	}
}

func (socket *socket) reportProgress() {
	if socket.onProgress != nil {
		socket.onProgress()
	}
}

func (socket *socket) Write(record []byte) (int, error) {
	socket.mutex.Lock()
	if !socket.isBuffering {
		socket.mutex.Unlock()
		return socket.Conn.Write(record)
	}
	defer socket.mutex.Unlock()
	if socket.pending == nil {
		socket.pending = bufferpool.Get(maxPendingBytes)
		socket.pending.Bytes = socket.pending.Bytes[:0]
	}
	if len(socket.pending.Bytes)+len(record) > maxPendingBytes {
		return 0, fmt.Errorf("unsent TLS records exceed %d bytes: %w", maxPendingBytes, ErrProtocol)
	}
	socket.pending.Bytes = append(socket.pending.Bytes, record...)
	return len(record), nil
}

// tryFlush writes as much of the collected records as the kernel accepts without
// blocking. If it returns false, the next call must be finishFlush.
func (socket *socket) tryFlush() bool {
	socket.mutex.Lock()
	socket.flushing = socket.pending
	socket.pending = nil
	socket.mutex.Unlock()
	if socket.flushing == nil {
		return true
	}
	socket.unsent = socket.flushing.Bytes[socket.direct.tryWrite(socket.flushing.Bytes):]
	if len(socket.unsent) > 0 || (len(socket.flushing.Bytes) > maxSmallTransferSize && !socket.direct.isDrained()) {
		return false
	}
	socket.releaseFlushing()
	return true
}

// finishFlush writes what tryFlush left, and waits until the kernel has sent nearly all of it.
func (socket *socket) finishFlush() error {
	if socket.flushing == nil {
		return nil
	}
	defer socket.releaseFlushing()
	for progressAt := time.Now(); ; {
		if err := socket.SetWriteDeadline(time.Now().Add(progressInterval)); err != nil {
			return err
		}
		size, err := socket.writeUnsent()
		if size > 0 || err == nil {
			progressAt = time.Now()
			socket.reportProgress()
		}
		if err == nil {
			return socket.SetWriteDeadline(time.Time{})
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(progressAt) >= frameTimeout {
			return err
		}
	}
}

func (socket *socket) writeUnsent() (size int, err error) {
	if len(socket.unsent) > 0 {
		size, err = socket.Conn.Write(socket.unsent)
		socket.unsent = socket.unsent[size:]
	}
	if err != nil {
		return size, err
	}
	return size, socket.direct.waitUntilDrained()
}

func (socket *socket) releaseFlushing() {
	socket.flushing.Release()
	socket.flushing = nil
	socket.unsent = nil
}

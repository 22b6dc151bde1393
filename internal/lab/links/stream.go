package links

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/nimbara/nimbara/internal/base/bufferpool"
)

const (
	// defaultQueueDelay is the length of a link's queue. A stream whose last chunk is further from
	// transmission stops reading, so backlogged connections take turns.
	defaultQueueDelay = 100 * time.Millisecond
	// A chunk is the unit of scheduling. It is shorter on the clients' link, which many more
	// connections share.
	nodeChunkDuration   = 10 * time.Millisecond
	clientChunkDuration = time.Millisecond
	maxChunkSize        = 64 << 10
	// maxBacklogBytes bounds a stream without a rate limit whose receiver does not read.
	maxBacklogBytes = 4 << 20
)

// chunk is a run of bytes in transit. A nil buffer marks the end of the stream.
type chunk struct {
	buffer    *bufferpool.Buffer
	deliverAt time.Time
}

// stream is one direction of a connection. One goroutine runs readChunks and another writeChunks.
type stream struct {
	connection           *connection
	nodeLink, clientLink *transmitter

	mutex        sync.Mutex
	changed      sync.Cond
	chunks       []chunk
	backlogBytes int
}

func newStream(connection *connection, nodeLink, clientLink *transmitter) *stream {
	stream := &stream{connection: connection, nodeLink: nodeLink, clientLink: clientLink}
	stream.changed.L = &stream.mutex
	context.AfterFunc(connection.ctx, func() {
		stream.mutex.Lock()
		defer stream.mutex.Unlock()
		stream.changed.Broadcast()
	})
	return stream
}

// readChunks schedules the bytes of source, and then the end of the stream.
func (stream *stream) readChunks(source *net.TCPConn) {
	link := stream.connection.link
	timer := time.NewTimer(0)
	for {
		nodeRate := stream.nodeLink.getRate()
		buffer, err := readAvailableBytes(source, min(
			countBytesIn(nodeChunkDuration, nodeRate, tcpSegmentSize, maxChunkSize),
			countBytesIn(clientChunkDuration, stream.clientLink.getRate(), tcpSegmentSize, maxChunkSize)))
		oneWayDelay := time.Duration(link.roundTrip.Load()) / 2
		now := time.Now()
		if err != nil {
			stream.pushChunk(chunk{deliverAt: now.Add(oneWayDelay)}, maxBacklogBytes)
			return
		}
		queueDelay := cmp.Or(time.Duration(link.queueDelay.Load()), defaultQueueDelay)
		// This limit is reached only if the receiver is slower than the link.
		backlogLimit := countBytesIn(queueDelay+oneWayDelay, nodeRate, maxChunkSize, maxBacklogBytes)
		if link.emulator.isBypassed.Load() {
			stream.pushChunk(chunk{buffer: buffer}, backlogLimit)
			continue
		}
		size := len(buffer.Bytes)
		sentAt := getLaterTime(stream.nodeLink.enqueueBytes(size, now), stream.clientLink.enqueueBytes(size, now))
		stream.pushChunk(chunk{buffer: buffer, deliverAt: sentAt.Add(oneWayDelay)}, backlogLimit)
		stream.sleepUntil(timer, sentAt.Add(-queueDelay))
	}
}

// writeChunks returns at the end of the stream, or when destination or the connection fails.
func (stream *stream) writeChunks(destination *net.TCPConn) {
	timer := time.NewTimer(0)
	for {
		chunk := stream.popChunk()
		stream.sleepUntil(timer, chunk.deliverAt)
		if stream.connection.waitWhileDown() != nil {
			return
		}
		isDropped := stream.connection.isDropped.Load()
		if chunk.buffer == nil {
			if !isDropped {
				_ = destination.CloseWrite() // The peer may have closed already.
			}
			return
		}
		if !isDropped {
			if _, err := destination.Write(chunk.buffer.Bytes); err != nil {
				return
			}
		}
		chunk.buffer.Release()
	}
}

// sleepUntil returns at deadline or at the end of the connection.
func (stream *stream) sleepUntil(timer *time.Timer, deadline time.Time) {
	duration := time.Until(deadline)
	if duration <= 0 {
		return
	}
	timer.Reset(duration)
	select {
	case <-timer.C:
	case <-stream.connection.ctx.Done():
	}
}

// pushChunk appends chunk, and then waits until at most backlogLimit bytes are in transit.
func (stream *stream) pushChunk(chunk chunk, backlogLimit int) {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	stream.chunks = append(stream.chunks, chunk)
	if chunk.buffer != nil {
		stream.backlogBytes += len(chunk.buffer.Bytes)
	}
	stream.changed.Broadcast()
	for stream.backlogBytes > backlogLimit && stream.connection.ctx.Err() == nil {
		stream.changed.Wait()
	}
}

// popChunk returns the oldest chunk, or the end of the stream once the connection has ended.
func (stream *stream) popChunk() chunk {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	for len(stream.chunks) == 0 {
		if stream.connection.ctx.Err() != nil {
			return chunk{}
		}
		stream.changed.Wait()
	}
	oldest := stream.chunks[0]
	stream.chunks[0] = chunk{}
	stream.chunks = stream.chunks[1:]
	if oldest.buffer != nil {
		stream.backlogBytes -= len(oldest.buffer.Bytes)
	}
	stream.changed.Broadcast()
	return oldest
}

// readAvailableBytes returns 1 to maxSize bytes. Unlike Read, it holds no buffer while it
// waits, which matters with thousands of idle connections.
func readAvailableBytes(source *net.TCPConn, maxSize int) (*bufferpool.Buffer, error) {
	socket, err := source.SyscallConn()
	if err != nil {
		return nil, err
	}
	var buffer *bufferpool.Buffer
	var size int
	var readError error
	err = socket.Read(func(descriptor uintptr) (isDone bool) {
		buffer = bufferpool.Get(maxSize)
		size, readError = syscall.Read(int(descriptor), buffer.Bytes)
		if errors.Is(readError, syscall.EAGAIN) {
			buffer.Release()
			return false
		}
		return true
	})
	if err != nil || size <= 0 {
		return nil, errors.Join(io.EOF, err, readError)
	}
	buffer.Bytes = buffer.Bytes[:size]
	if size > maxSize/8 {
		return buffer, nil
	}
	// A short message must not occupy a large buffer while it is in transit.
	defer buffer.Release()
	shortBuffer := bufferpool.Get(size)
	copy(shortBuffer.Bytes, buffer.Bytes)
	return shortBuffer, nil
}

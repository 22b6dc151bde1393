// Package asynchash computes a hash on another goroutine. MD5 is slower than all other
// sequential steps of an upload together, and can overlap with them.
package asynchash

import (
	"hash"
	"sync"

	"github.com/nimbara/nimbara/internal/base/bufferpool"
)

const (
	// inlineSize is the start of a stream, which is hashed on the caller's goroutine.
	inlineSize = 256 << 10
	// maxChunkSize is the largest write that is queued.
	maxChunkSize = 64 << 10
	// maxQueueLength bounds the chunks of one Writer, and maxChunkCount those of the
	// process, to 8 MiB. Beyond the latter, callers hash their own writes.
	maxQueueLength = 16
	maxChunkCount  = 128
)

var chunkSlots = make(chan struct{}, maxChunkCount)

// Writer feeds a hash. It holds memory and a goroutine only while it has unhashed
// bytes, so it needs no Close. Its methods must not be called concurrently.
type Writer struct {
	hash      hash.Hash
	byteCount int64
	queue     chan *bufferpool.Buffer
	drainer   sync.WaitGroup

	// mutex guards pendingCount, the number of chunks that are not hashed yet. A
	// goroutine drains queue while it is positive.
	mutex        sync.Mutex
	pendingCount int
}

// NewWriter takes the ownership of destination.
func NewWriter(destination hash.Hash) *Writer {
	return &Writer{hash: destination, queue: make(chan *bufferpool.Buffer, maxQueueLength)}
}

// Write does not retain data, and never fails.
func (writer *Writer) Write(data []byte) (int, error) {
	writer.byteCount += int64(len(data))
	if writer.byteCount > inlineSize && len(data) <= maxChunkSize {
		select {
		case chunkSlots <- struct{}{}:
			writer.enqueueCopy(data)
			return len(data), nil
		default:
		}
	}
	writer.drainer.Wait()
	return writer.hash.Write(data)
}

// GetDigest returns the hash of all bytes written so far.
func (writer *Writer) GetDigest() []byte {
	writer.drainer.Wait()
	return writer.hash.Sum(nil)
}

func (writer *Writer) enqueueCopy(data []byte) {
	chunk := bufferpool.Get(len(data))
	copy(chunk.Bytes, data)
	writer.queue <- chunk
	// The count follows the send, so a drainer never waits for the queue.
	if writer.addPending(1) == 1 {
		writer.drainer.Go(writer.drainQueue)
	}
}

func (writer *Writer) drainQueue() {
	for hasChunk := true; hasChunk; hasChunk = writer.addPending(-1) > 0 {
		chunk := <-writer.queue
		writer.hash.Write(chunk.Bytes)
		chunk.Release()
		<-chunkSlots
	}
}

func (writer *Writer) addPending(delta int) int {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	writer.pendingCount += delta
	return writer.pendingCount
}

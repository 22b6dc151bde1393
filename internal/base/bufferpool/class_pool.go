package bufferpool

import (
	"sync"
	"weak"
)

// minLargeCapacity is the capacity from which a new buffer costs milliseconds of page
// faults, so that a mutex is negligible.
const minLargeCapacity = 1 << 20

// classPool holds the idle buffers of one size class.
//
// A sync.Pool reserves one item for each processor, which no other processor can take.
// Large buffers would be allocated once per processor, far beyond their users' memory
// budgets (journal/data-path-speed.md). They are therefore taken from a stack of weak
// pointers, and the sync.Pool only keeps them alive until the second collection.
type classPool struct {
	buffers sync.Pool

	mutex        sync.Mutex
	largeBuffers []weak.Pointer[Buffer]
}

// takeBuffer returns nil if no buffer is idle. capacity is that of the class.
func (pool *classPool) takeBuffer(capacity int) *Buffer {
	pooled, _ := pool.buffers.Get().(*Buffer)
	if capacity < minLargeCapacity {
		return pooled
	}
	// The reference taken above may belong to any buffer. Dropping one for each call
	// bounds their number, and at worst lets an idle buffer be collected early.
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	var buffer *Buffer
	for buffer == nil && len(pool.largeBuffers) > 0 {
		last := len(pool.largeBuffers) - 1
		buffer = pool.largeBuffers[last].Value()
		pool.largeBuffers = pool.largeBuffers[:last]
	}
	return buffer
}

func (pool *classPool) putBuffer(buffer *Buffer) {
	isLarge := cap(buffer.Bytes) >= minLargeCapacity // A small buffer has another owner after Put.
	pool.buffers.Put(buffer)
	if isLarge {
		pool.mutex.Lock()
		defer pool.mutex.Unlock()
		pool.largeBuffers = append(pool.largeBuffers, weak.Make(buffer))
	}
}

package piecerpc

import (
	"context"
	"math/bits"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	minBufferSizeLog = 9
	// Four size classes per power of two waste at most a fifth of a buffer.
	classesPerDoublingLog = 2
	bufferClassCount      = (24-minBufferSizeLog)<<classesPerDoublingLog + 1

	// budgetTimeout is how long a request waits for memory before it is refused.
	budgetTimeout = 2 * time.Second
)

var bufferPools [bufferClassCount]sync.Pool

// buffer is pooled memory, optionally charged to budgets until its release.
type buffer struct {
	bytes   []byte
	class   int
	budgets budgets
	charge  int64
}

// budgets are the byte limits that one buffer counts against. Unused entries are nil.
type budgets [2]*semaphore.Weighted

func getBufferClass(size int) (class, capacity int) {
	if size <= 1<<minBufferSizeLog {
		return 0, 1 << minBufferSizeLog
	}
	sizeLog := bits.Len(uint(size-1)) - 1
	step := 1 << (sizeLog - classesPerDoublingLog)
	stepCount := (size - 1<<sizeLog + step - 1) / step
	return (sizeLog-minBufferSizeLog)<<classesPerDoublingLog + stepCount, 1<<sizeLog + stepCount*step
}

// newBuffer returns size uninitialized bytes. size is at most twice MaxMessageSize.
func newBuffer(size int) *buffer {
	class, capacity := getBufferClass(size)
	if reused, found := bufferPools[class].Get().(*buffer); found {
		reused.bytes = reused.bytes[:size]
		return reused
	}
	return &buffer{bytes: make([]byte, size, capacity), class: class}
}

// tryAllocate returns a buffer that is charged its capacity plus overhead, or nil
// if that would have to wait.
func (limits budgets) tryAllocate(size, overhead int) *buffer {
	return limits.allocateWith(size, overhead, (*semaphore.Weighted).TryAcquire)
}

// allocate is like tryAllocate, but waits for up to budgetTimeout.
func (limits budgets) allocate(ctx context.Context, size, overhead int) *buffer {
	if allocated := limits.tryAllocate(size, overhead); allocated != nil {
		return allocated
	}
	ctx, cancel := context.WithTimeout(ctx, budgetTimeout)
	defer cancel()
	return limits.allocateWith(size, overhead, func(limit *semaphore.Weighted, charge int64) bool {
		return limit.Acquire(ctx, charge) == nil
	})
}

func (limits budgets) allocateWith(size, overhead int, acquire func(*semaphore.Weighted, int64) bool) *buffer {
	_, capacity := getBufferClass(size)
	charge := int64(capacity + overhead)
	var acquired budgets
	for index, limit := range limits {
		if limit != nil && !acquire(limit, charge) {
			acquired.release(charge)
			return nil
		}
		acquired[index] = limit
	}
	allocated := newBuffer(size)
	allocated.budgets, allocated.charge = limits, charge
	return allocated
}

func (limits budgets) release(charge int64) {
	for _, limit := range limits {
		if limit != nil {
			limit.Release(charge)
		}
	}
}

// release recycles the buffer, which may be nil.
func (memory *buffer) release() {
	if memory == nil {
		return
	}
	memory.budgets.release(memory.charge)
	memory.budgets = budgets{}
	bufferPools[memory.class].Put(memory)
}

package piecerpc

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nimbara/nimbara/internal/base/bufferpool"
)

// budgetTimeout is how long a request waits for memory before it is refused.
const budgetTimeout = 2 * time.Second

// buffer is pooled memory, optionally charged to budgets until its release.
type buffer struct {
	*bufferpool.Buffer
	budgets budgets
	charge  int64
}

// budgets are the byte limits that one buffer counts against. Unused entries are nil.
type budgets [2]*semaphore.Weighted

// newBuffer returns size uninitialized bytes that are charged to no budget.
func newBuffer(size int) *buffer { return &buffer{Buffer: bufferpool.Get(size)} }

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
	charge := int64(bufferpool.GetCapacity(size) + overhead)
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
	memory.Release()
}

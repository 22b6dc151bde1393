package piecerpc

import (
	"context"
	"time"

	"github.com/nimbara/nimbara/internal/base/bufferpool"
	"github.com/nimbara/nimbara/internal/base/fairshare"
)

// budgetTimeout is how long a request waits for memory before it is refused.
const budgetTimeout = 2 * time.Second

// buffer is pooled memory, optionally charged to budgets until its release.
type buffer struct {
	// Exactly one of Buffer and split is set.
	*bufferpool.Buffer
	split *splitResponse
	// grants is indexed like the budgets. Unused entries are nil.
	grants [len(budgets{})]*fairshare.Grant
}

// budgets are the byte limits that one buffer counts against. Unused entries are nil. The
// fairshare account of the context that the methods take identifies the client.
type budgets [2]*fairshare.Semaphore

// newBuffer returns size uninitialized bytes that are charged to no budget.
func newBuffer(size int) *buffer { return &buffer{Buffer: bufferpool.Get(size)} }

// tryAllocate returns a buffer that is charged its capacity plus overhead, or nil
// if that would have to wait.
func (limits budgets) tryAllocate(ctx context.Context, size, overhead int) *buffer {
	return limits.allocateWith(size, overhead, func(limit *fairshare.Semaphore, charge int64) *fairshare.Grant {
		return limit.TryAcquire(ctx, charge)
	})
}

// allocate is like tryAllocate, but waits for up to budgetTimeout.
func (limits budgets) allocate(ctx context.Context, size, overhead int) *buffer {
	if allocated := limits.tryAllocate(ctx, size, overhead); allocated != nil {
		return allocated
	}
	ctx, cancel := context.WithTimeout(ctx, budgetTimeout)
	defer cancel()
	return limits.allocateWith(size, overhead, func(limit *fairshare.Semaphore, charge int64) *fairshare.Grant {
		grant, _ := limit.Acquire(ctx, charge) // The grant is nil after any error.
		return grant
	})
}

func (limits budgets) allocateWith(
	size, overhead int, acquireGrant func(*fairshare.Semaphore, int64) *fairshare.Grant,
) *buffer {
	charge := int64(bufferpool.GetCapacity(size) + overhead)
	allocated := &buffer{}
	for index, limit := range limits {
		if limit == nil {
			continue
		}
		allocated.grants[index] = acquireGrant(limit, charge)
		if allocated.grants[index] == nil {
			allocated.release()
			return nil
		}
	}
	allocated.Buffer = bufferpool.Get(size)
	return allocated
}

// release recycles the buffer, which may be nil.
func (memory *buffer) release() {
	if memory == nil {
		return
	}
	for _, grant := range memory.grants {
		if grant != nil {
			grant.Release()
		}
	}
	memory.Release()
	memory.split.release()
}

// Package membudget makes goroutines wait for their share of a memory limit.
package membudget

import (
	"context"

	"github.com/nimbara/nimbara/internal/base/fairshare"
)

// MaxSmallSize is the largest reservation that uses the small capacity of a Budget.
const MaxSmallSize = 1 << 20

// Budget divides memory between the accounts that fairshare.WithAccount names. Small and
// large reservations have separate capacities, so that small ones never queue behind large ones.
type Budget struct {
	small, large  *fairshare.Semaphore
	largeCapacity int64
}

// Reservation is granted memory, in bytes.
type Reservation = fairshare.Grant

// New returns a budget with the given capacities in bytes.
func New(smallCapacity, largeCapacity int64) *Budget {
	return &Budget{
		small:         fairshare.NewSemaphore(smallCapacity),
		large:         fairshare.NewSemaphore(largeCapacity),
		largeCapacity: largeCapacity,
	}
}

// SetHeadroom makes each account leave size bytes of the large capacity to the others, unless it has only one
// reservation. It is called before the first use.
func (budget *Budget) SetHeadroom(size int64) {
	budget.large.AccountLimit = budget.largeCapacity - size
}

// TryReserve returns a reservation of size bytes, or nil if it would have to wait.
func (budget *Budget) TryReserve(ctx context.Context, size int) *Reservation {
	return budget.selectSemaphore(size).TryAcquire(ctx, int64(size))
}

// Reserve waits for size bytes. A size above the capacity waits for the whole capacity.
// The error is that of ctx, or wraps fairshare.ErrTimeout.
func (budget *Budget) Reserve(ctx context.Context, size int) (*Reservation, error) {
	return budget.selectSemaphore(size).Acquire(ctx, int64(size))
}

// GetReservedSize returns the total size of all reservations in bytes.
func (budget *Budget) GetReservedSize() int64 {
	return budget.small.GetHeldSize() + budget.large.GetHeldSize()
}

// GetFreeLargeSize returns the unreserved part of the large capacity in bytes.
func (budget *Budget) GetFreeLargeSize() int64 {
	return budget.largeCapacity - budget.large.GetHeldSize()
}

func (budget *Budget) selectSemaphore(size int) *fairshare.Semaphore {
	if size <= MaxSmallSize {
		return budget.small
	}
	return budget.large
}

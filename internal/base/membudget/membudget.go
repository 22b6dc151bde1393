// Package membudget makes goroutines wait for their share of a memory limit.
package membudget

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

// MaxSmallSize is the largest reservation that uses the small capacity of a Budget.
const MaxSmallSize = 1 << 20

// Budget grants reservations in order of arrival. Small and large reservations
// have separate capacities, so that small ones never queue behind large ones.
type Budget struct {
	small, large *queue
}

type queue struct {
	capacity     int64
	available    *semaphore.Weighted
	reservedSize atomic.Int64

	mutex       sync.Mutex
	waiterCount int
	// contended is closed exactly while waiterCount is positive.
	contended chan struct{}
}

// New returns a budget with the given capacities in bytes.
func New(smallCapacity, largeCapacity int64) *Budget {
	return &Budget{small: newQueue(smallCapacity), large: newQueue(largeCapacity)}
}

func newQueue(capacity int64) *queue {
	return &queue{capacity: capacity, available: semaphore.NewWeighted(capacity), contended: make(chan struct{})}
}

// Reservation is granted memory. It is not safe for concurrent use.
type Reservation struct {
	queue *queue
	size  int64
}

// TryReserve returns a reservation of size bytes, or nil if it would have to wait.
func (budget *Budget) TryReserve(size int) *Reservation {
	if reservation := budget.newReservation(size); reservation.queue.available.TryAcquire(reservation.size) {
		reservation.queue.reservedSize.Add(reservation.size)
		return reservation
	}
	return nil
}

// Reserve waits for size bytes until ctx ends. A size above the capacity waits
// for the whole capacity.
func (budget *Budget) Reserve(ctx context.Context, size int) (*Reservation, error) {
	if reservation := budget.TryReserve(size); reservation != nil {
		return reservation, nil
	}
	reservation := budget.newReservation(size)
	reservation.queue.addWaiters(1)
	defer reservation.queue.addWaiters(-1)
	if err := reservation.queue.available.Acquire(ctx, reservation.size); err != nil {
		return nil, err
	}
	reservation.queue.reservedSize.Add(reservation.size)
	return reservation, nil
}

// GetReservedSize returns the total size of all reservations in bytes.
func (budget *Budget) GetReservedSize() int64 {
	return budget.small.reservedSize.Load() + budget.large.reservedSize.Load()
}

func (budget *Budget) newReservation(size int) *Reservation {
	selected := budget.large
	if size <= MaxSmallSize {
		selected = budget.small
	}
	return &Reservation{queue: selected, size: min(int64(size), selected.capacity)}
}

func (queue *queue) addWaiters(delta int) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.waiterCount == 0 {
		close(queue.contended)
	}
	if queue.waiterCount += delta; queue.waiterCount == 0 {
		queue.contended = make(chan struct{})
	}
}

// Shrink returns all but size bytes of the reservation to the budget.
func (reservation *Reservation) Shrink(size int) {
	if excess := reservation.size - int64(size); excess > 0 {
		reservation.size -= excess
		reservation.queue.reservedSize.Add(-excess)
		reservation.queue.available.Release(excess)
	}
}

// Release returns the reservation to the budget. It is idempotent.
func (reservation *Reservation) Release() { reservation.Shrink(0) }

// WatchContention returns a channel that is closed once a goroutine waits for
// the capacity that this reservation uses.
func (reservation *Reservation) WatchContention() <-chan struct{} {
	reservation.queue.mutex.Lock()
	defer reservation.queue.mutex.Unlock()
	return reservation.queue.contended
}

// IsContended reports whether a goroutine waits for the capacity that this
// reservation uses.
func (reservation *Reservation) IsContended() bool {
	reservation.queue.mutex.Lock()
	defer reservation.queue.mutex.Unlock()
	return reservation.queue.waiterCount > 0
}

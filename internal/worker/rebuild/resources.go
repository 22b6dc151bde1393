package rebuild

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/nimbara/nimbara/internal/model/ids"
)

const (
	// maxUrgentReserve fits two rebuilds of the largest segment at the lowest health.
	maxUrgentReserve = 232 << 20
	// nonUrgentHealth orders the work that is not urgent after every segment's health.
	nonUrgentHealth = ids.TotalPieces + 1
)

// memoryBudget bounds the piece bytes in memory. It grants reservations by lowest health, and then in the order of
// their requests. Two kinds of work must fit unreservedCapacity: that which is not urgent, and that whose health is too
// low for preemption, together with all of a lower health. So neither takes the reserve from a segment that later
// becomes more urgent. It is safe for concurrent use.
type memoryBudget struct {
	capacity, unreservedCapacity int64

	// mutex guards the following fields and those of each reservation. The two counters may be read without it.
	mutex         sync.Mutex
	reservedBytes atomic.Int64
	waiterCount   atomic.Int64
	// waiters is in the order of the requests.
	waiters []*reservation
	// grantsByHealth sums the granted reservations that are not empty.
	grantsByHealth [nonUrgentHealth + 1]struct{ reservationCount, byteCount int64 }
}

func newMemoryBudget(capacity int64) *memoryBudget {
	return &memoryBudget{capacity: capacity, unreservedCapacity: capacity - min(capacity/4, maxUrgentReserve)}
}

// reservation is the memory of one jobGroup. Only setHealth may be called concurrently with its other methods.
type reservation struct {
	budget    *memoryBudget
	size      int64
	health    int
	isGranted bool
	// granted is closed when isGranted is set.
	granted chan struct{}
}

func (budget *memoryBudget) newReservation() *reservation {
	return &reservation{budget: budget, health: nonUrgentHealth, granted: make(chan struct{})}
}

// applyChange runs change with the mutex held, and then grants the reservations that fit.
func (budget *memoryBudget) applyChange(change func()) {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	change()
	for first := budget.findFirstWaiter(); first != nil && budget.hasRoomFor(first); first = budget.findFirstWaiter() {
		budget.removeWaiter(first)
		first.markGranted()
	}
	budget.waiterCount.Store(int64(len(budget.waiters)))
}

// findFirstWaiter returns nil if no reservation waits.
func (budget *memoryBudget) findFirstWaiter() *reservation {
	if len(budget.waiters) == 0 {
		return nil
	}
	return slices.MinFunc(budget.waiters, func(left, right *reservation) int {
		return cmp.Compare(left.health, right.health)
	})
}

func (budget *memoryBudget) removeWaiter(removed *reservation) {
	budget.waiters = slices.DeleteFunc(budget.waiters, func(waiter *reservation) bool { return waiter == removed })
}

func (budget *memoryBudget) hasRoomFor(waiter *reservation) bool {
	byteCount := waiter.size
	switch {
	case waiter.health == nonUrgentHealth:
		byteCount += budget.grantsByHealth[nonUrgentHealth].byteCount
	case waiter.health < ids.MinimumCommitPieces:
		for _, grants := range budget.grantsByHealth[:waiter.health+1] {
			byteCount += grants.byteCount
		}
	}
	return byteCount <= budget.unreservedCapacity && budget.reservedBytes.Load()+waiter.size <= budget.capacity
}

// getLowestWaiterHealth returns nonUrgentHealth if no urgent reservation waits.
func (budget *memoryBudget) getLowestWaiterHealth() int {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	if first := budget.findFirstWaiter(); first != nil {
		return first.health
	}
	return nonUrgentHealth
}

// getHighestGrantedHealth returns the highest health among the reservationCount urgent grants of the lowest health,
// or nonUrgentHealth if no grant is urgent.
func (budget *memoryBudget) getHighestGrantedHealth(reservationCount int64) int {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	highestHealth := nonUrgentHealth
	for health, grants := range budget.grantsByHealth[:nonUrgentHealth] {
		if grants.reservationCount > 0 && reservationCount > 0 {
			highestHealth = health
			reservationCount -= grants.reservationCount
		}
	}
	return highestHealth
}

// requestBytes is called once, and does not wait. Work that exceeds unreservedCapacity reserves all of it.
func (reservation *reservation) requestBytes(size int64) {
	budget := reservation.budget
	budget.applyChange(func() {
		reservation.size = min(size, budget.unreservedCapacity)
		if reservation.size == 0 {
			reservation.markGranted()
		} else {
			budget.waiters = append(budget.waiters, reservation)
		}
	})
}

// waitForGrant withdraws the request when ctx ends. The caller must call shrinkTo(0) after an error too.
func (reservation *reservation) waitForGrant(ctx context.Context) error {
	select {
	case <-reservation.granted:
	case <-ctx.Done():
		reservation.budget.applyChange(func() { reservation.budget.removeWaiter(reservation) })
	}
	return ctx.Err()
}

// setHealth never lowers the health of a granted reservation. An outage would otherwise make the running jobs keep
// the reserve from the other segments that it has injured.
func (reservation *reservation) setHealth(health int) {
	reservation.budget.applyChange(func() {
		if reservation.isGranted && health < reservation.health {
			return
		}
		reservation.accountGrant(-1)
		reservation.health = health
		reservation.accountGrant(1)
	})
}

// shrinkTo releases the part of the reservation that exceeds size.
func (reservation *reservation) shrinkTo(size int64) {
	if size >= reservation.size {
		return
	}
	reservation.budget.applyChange(func() {
		reservation.accountGrant(-1)
		reservation.size = size
		reservation.accountGrant(1)
	})
}

func (reservation *reservation) markGranted() {
	reservation.isGranted = true
	reservation.accountGrant(1)
	close(reservation.granted)
}

// accountGrant adds a granted reservation to the sums of its budget if sign is 1, and subtracts it if sign is -1.
func (reservation *reservation) accountGrant(sign int64) {
	if !reservation.isGranted || reservation.size == 0 {
		return
	}
	grants := &reservation.budget.grantsByHealth[reservation.health]
	grants.reservationCount += sign
	grants.byteCount += sign * reservation.size
	reservation.budget.reservedBytes.Add(sign * reservation.size)
}

// coreLimiter bounds the goroutines that code and hash. Work that is not urgent leaves half
// of the cores to the transfers and to other processes.
type coreLimiter struct {
	urgent, nonUrgent chan struct{}
	waiterCount       atomic.Int64
}

func newCoreLimiter(coreCount int) *coreLimiter {
	return &coreLimiter{urgent: make(chan struct{}, coreCount), nonUrgent: make(chan struct{}, (coreCount+1)/2)}
}

// forEachJob calls process for each of jobs, in parallel.
func (limiter *coreLimiter) forEachJob(jobs []*job, isUrgent bool, process func(*job)) {
	// Waking a thread costs about as much as rebuilding a small segment.
	const jobsPerGoroutine = 64
	cores := limiter.nonUrgent
	if isUrgent {
		cores = limiter.urgent
	}
	var tasks sync.WaitGroup
	for chunk := range slices.Chunk(jobs, jobsPerGoroutine) {
		limiter.waiterCount.Add(1)
		cores <- struct{}{}
		limiter.waiterCount.Add(-1)
		tasks.Go(func() {
			defer func() { <-cores }()
			for _, job := range chunk {
				process(job)
			}
		})
	}
	tasks.Wait()
}

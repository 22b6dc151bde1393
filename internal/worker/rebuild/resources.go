package rebuild

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

// maxUrgentReserve fits two rebuilds of the largest segment at the lowest health.
const maxUrgentReserve = 232 << 20

// memoryBudget bounds the piece bytes in memory, and keeps a reserve for urgent work. Every
// reservation counts against total, and one that is not urgent also against nonUrgent.
type memoryBudget struct {
	total, nonUrgent  *semaphore.Weighted
	nonUrgentCapacity int64
	reservedBytes     atomic.Int64
	waiterCount       atomic.Int64
}

func newMemoryBudget(capacity int64) *memoryBudget {
	nonUrgentCapacity := capacity - min(capacity/4, maxUrgentReserve)
	return &memoryBudget{
		total:             semaphore.NewWeighted(capacity),
		nonUrgent:         semaphore.NewWeighted(nonUrgentCapacity),
		nonUrgentCapacity: nonUrgentCapacity,
	}
}

// reservation is granted memory. It is not safe for concurrent use.
type reservation struct {
	budget   *memoryBudget
	size     int64
	isUrgent bool
}

// reserveBytes waits for size bytes until ctx ends. nonUrgentContext is derived from ctx, and also
// ends when the work becomes urgent. Work that exceeds the budget runs alone.
func (budget *memoryBudget) reserveBytes(ctx, nonUrgentContext context.Context, size int64) (*reservation, error) {
	budget.waiterCount.Add(1)
	defer budget.waiterCount.Add(-1)
	size = min(size, budget.nonUrgentCapacity)
	isUrgent := budget.nonUrgent.Acquire(nonUrgentContext, size) != nil
	if err := budget.total.Acquire(ctx, size); err != nil {
		if !isUrgent {
			budget.nonUrgent.Release(size)
		}
		return nil, err
	}
	budget.reservedBytes.Add(size)
	return &reservation{budget: budget, size: size, isUrgent: isUrgent}, nil
}

// shrinkTo releases the part of the reservation that exceeds size.
func (reservation *reservation) shrinkTo(size int64) {
	releasedSize := reservation.size - size
	if releasedSize <= 0 {
		return
	}
	reservation.size = size
	reservation.budget.reservedBytes.Add(-releasedSize)
	reservation.budget.total.Release(releasedSize)
	if !reservation.isUrgent {
		reservation.budget.nonUrgent.Release(releasedSize)
	}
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

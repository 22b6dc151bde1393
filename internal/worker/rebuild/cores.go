package rebuild

import (
	"slices"
	"sync"
	"sync/atomic"
)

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

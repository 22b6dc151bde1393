package gateway

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// permitsPerCore small requests keep a core busy at a latency of 200 ms to the nodes.
	permitsPerCore = 64
	minPermitCount = 256
	// permitLease is the longest time for which a request holds a permit. One that takes
	// longer is a large or slow transfer, or waits for an outage, and uses little CPU.
	permitLease = time.Second
	// burstDuration exceeds the election of a shard's leader.
	burstDuration = 2 * time.Second
	// overloadDelay is the longest wait in a queue that has not been empty for burstDuration.
	overloadDelay = 100 * time.Millisecond
)

// admissionQueue limits the requests that execute at once, so that excess load waits in
// one queue whose delay is known. Like CoDel, it distinguishes a burst from overload by
// how long the queue has been occupied.
type admissionQueue struct {
	permits *semaphore.Weighted

	mutex       sync.Mutex
	waiterCount int
	// occupiedSince is the last time at which waiterCount became positive.
	occupiedSince time.Time
}

func newAdmissionQueue(permitCount int) *admissionQueue {
	return &admissionQueue{permits: semaphore.NewWeighted(int64(permitCount))}
}

// admitRequest waits for a permit, and returns the function that ends the request, or nil
// if the request is refused.
func (queue *admissionQueue) admitRequest(ctx context.Context) (release func()) {
	if !queue.permits.TryAcquire(1) && !queue.waitForPermit(ctx) {
		return nil
	}
	lease := time.AfterFunc(permitLease, func() { queue.permits.Release(1) })
	return func() {
		if lease.Stop() {
			queue.permits.Release(1)
		}
	}
}

func (queue *admissionQueue) waitForPermit(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, queue.addWaiter())
	defer cancel()
	defer queue.removeWaiter()
	return queue.permits.Acquire(ctx, 1) == nil
}

// addWaiter returns the longest time for which the new waiter may wait.
func (queue *admissionQueue) addWaiter() time.Duration {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.waiterCount++; queue.waiterCount == 1 {
		queue.occupiedSince = time.Now()
	}
	return max(burstDuration-time.Since(queue.occupiedSince), overloadDelay)
}

func (queue *admissionQueue) removeWaiter() {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.waiterCount--
}

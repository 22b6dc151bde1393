package client

import (
	"container/list"
	"context"
	"sync"

	"github.com/nimbara/nimbara/internal/rpc/router"
)

// callLimit bounds the calls in progress, and divides them between classes of calls that can stall
// independently, such as those of each shard.
//
// A class may not take more permits than would remain free. So n stalled classes leave about 1/(n+1) of the
// limit to the others if they stall together, and 1/2^n if one after another, whatever the cause of the stall is
// and before it is detected. A class without permits may always start one call. Of the classes that wait, the one
// with the fewest permits is admitted first.
type callLimit[Class comparable] struct {
	// mutex guards all fields.
	mutex       sync.Mutex
	limit       int
	activeCount int
	// activeCounts has the classes that hold a permit.
	activeCounts map[Class]int
	// waiters has the non-empty queue of *callWaiter of each class.
	waiters map[Class]*list.List
}

type callWaiter struct {
	callCount int
	admitted  chan struct{}
}

func newCallLimit[Class comparable](limit int) *callLimit[Class] {
	return &callLimit[Class]{limit: limit, activeCounts: map[Class]int{}, waiters: map[Class]*list.List{}}
}

// acquire waits for callCount permits, which must not exceed half the limit. The only error is that of ctx.
// A class without room may be stalled, so a wait is reported to the outage observer of ctx.
func (limit *callLimit[Class]) acquire(ctx context.Context, class Class, callCount int) error {
	waiter := &callWaiter{callCount: callCount, admitted: make(chan struct{})}
	limit.mutex.Lock()
	if limit.waiters[class] == nil {
		limit.waiters[class] = list.New()
	}
	element := limit.waiters[class].PushBack(waiter)
	limit.admitWaiters()
	limit.mutex.Unlock()
	select {
	case <-waiter.admitted:
		return nil
	default:
		router.ReportOutage(ctx)
	}
	select {
	case <-waiter.admitted:
		return nil
	case <-ctx.Done():
	}

	limit.mutex.Lock()
	defer limit.mutex.Unlock()
	select {
	case <-waiter.admitted:
		limit.addActiveCount(class, -callCount)
	default:
		limit.removeWaiter(class, element)
	}
	limit.admitWaiters()
	return ctx.Err()
}

func (limit *callLimit[Class]) release(class Class, callCount int) {
	limit.mutex.Lock()
	defer limit.mutex.Unlock()
	limit.addActiveCount(class, -callCount)
	limit.admitWaiters()
}

// adjustLimit adds delta to the limit, within minLimit and maxLimit. It raises only a limit that delays a call.
func (limit *callLimit[Class]) adjustLimit(delta, minLimit, maxLimit int) {
	limit.mutex.Lock()
	defer limit.mutex.Unlock()
	if delta < 0 || len(limit.waiters) > 0 {
		limit.limit = min(max(limit.limit+delta, minLimit), maxLimit)
		limit.admitWaiters()
	}
}

func (limit *callLimit[Class]) hasRoom(class Class, callCount int) bool {
	classCount := limit.activeCounts[class] + callCount
	return classCount == 1 || classCount <= limit.limit-limit.activeCount
}

func (limit *callLimit[Class]) admitWaiters() {
	for len(limit.waiters) > 0 {
		class := limit.selectWaitingClass()
		element := limit.waiters[class].Front()
		waiter, _ := element.Value.(*callWaiter)
		if !limit.hasRoom(class, waiter.callCount) {
			return
		}
		limit.removeWaiter(class, element)
		limit.addActiveCount(class, waiter.callCount)
		close(waiter.admitted)
	}
}

func (limit *callLimit[Class]) selectWaitingClass() (selected Class) {
	minCount := -1
	for class := range limit.waiters {
		if count := limit.activeCounts[class]; minCount < 0 || count < minCount {
			selected = class
			minCount = count
		}
	}
	return selected
}

func (limit *callLimit[Class]) removeWaiter(class Class, element *list.Element) {
	limit.waiters[class].Remove(element)
	if limit.waiters[class].Len() == 0 {
		delete(limit.waiters, class)
	}
}

func (limit *callLimit[Class]) addActiveCount(class Class, delta int) {
	limit.activeCount += delta
	limit.activeCounts[class] += delta
	if limit.activeCounts[class] == 0 {
		delete(limit.activeCounts, class)
	}
}

// Package waitqueue orders the goroutines that wait for a limited resource. The owner of a Queue decides when to admit
// them, and serializes the calls of its methods with its own mutex.
package waitqueue

import (
	"cmp"
	"container/heap"
	"context"
	"iter"
	"slices"
)

// Rank orders waiters. The lowest is first, and those of one rank are in the order of their arrival.
type Rank int

// GetUrgencyRank returns the Rank in a queue whose urgent waiters precede the others.
func GetUrgencyRank(isUrgent bool) Rank {
	if isUrgent {
		return -1
	}
	return 0
}

// Waiter is one request. It leaves its queue once, by Admit or Remove.
type Waiter[Request any] struct {
	// Request belongs to the owner of the queue. Its changes before Admit are visible after the admission.
	Request Request

	admitted     chan struct{}
	rank         Rank
	arrivalIndex uint64
	// heapIndex is notQueued once the waiter has left.
	heapIndex int
}

const notQueued = -1

// WatchAdmission returns a channel that Admit closes. It needs no mutex.
func (waiter *Waiter[Request]) WatchAdmission() <-chan struct{} { return waiter.admitted }

// WaitForAdmission is called without the owner's mutex. After the error of ctx, the waiter may still be admitted
// until the caller removes it.
func (waiter *Waiter[Request]) WaitForAdmission(ctx context.Context) error {
	select {
	case <-waiter.admitted:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Queue takes logarithmic time for each change. The zero value is empty.
type Queue[Request any] struct {
	waiters      waiterHeap[Request]
	arrivalCount uint64
}

// Len returns the number of waiters.
func (queue *Queue[Request]) Len() int { return len(queue.waiters) }

// Add queues request behind all waiters of at most its rank.
func (queue *Queue[Request]) Add(request Request, rank Rank) *Waiter[Request] {
	queue.arrivalCount++
	waiter := &Waiter[Request]{Request: request, admitted: make(chan struct{}), rank: rank, arrivalIndex: queue.arrivalCount}
	heap.Push(&queue.waiters, waiter)
	return waiter
}

// GetFirst returns nil if the queue is empty.
func (queue *Queue[Request]) GetFirst() *Waiter[Request] {
	if len(queue.waiters) == 0 {
		return nil
	}
	return queue.waiters[0]
}

// Remove reports whether waiter was still queued. If it was not, and this is its first removal, it has been admitted.
func (queue *Queue[Request]) Remove(waiter *Waiter[Request]) (wasQueued bool) {
	if waiter.heapIndex == notQueued {
		return false
	}
	heap.Remove(&queue.waiters, waiter.heapIndex)
	return true
}

// Admit removes waiter and ends its wait. It reports whether waiter was still queued, and otherwise has no effect.
func (queue *Queue[Request]) Admit(waiter *Waiter[Request]) (wasQueued bool) {
	if !queue.Remove(waiter) {
		return false
	}
	close(waiter.admitted)
	return true
}

// SetRank keeps the arrival of waiter. It has no effect on one that has left.
func (queue *Queue[Request]) SetRank(waiter *Waiter[Request], rank Rank) {
	if waiter.heapIndex != notQueued {
		waiter.rank = rank
		heap.Fix(&queue.waiters, waiter.heapIndex)
	}
}

// UpdateRanks is SetRank for all waiters, in linear time.
func (queue *Queue[Request]) UpdateRanks(getRank func(Request) Rank) {
	for _, waiter := range queue.waiters {
		waiter.rank = getRank(waiter.Request)
	}
	heap.Init(&queue.waiters)
}

// MoveToBack orders a queued waiter as if it had just arrived.
func (queue *Queue[Request]) MoveToBack(waiter *Waiter[Request]) {
	queue.arrivalCount++
	waiter.arrivalIndex = queue.arrivalCount
	heap.Fix(&queue.waiters, waiter.heapIndex)
}

// IterateUnordered yields all waiters. The queue must not change meanwhile.
func (queue *Queue[Request]) IterateUnordered() iter.Seq[*Waiter[Request]] {
	return slices.Values(queue.waiters)
}

// ListInOrder returns a copy of the queue, with the first waiter at index 0.
func (queue *Queue[Request]) ListInOrder() []*Waiter[Request] {
	return slices.SortedFunc(queue.IterateUnordered(), compareWaiters)
}

func compareWaiters[Request any](left, right *Waiter[Request]) int {
	return cmp.Or(cmp.Compare(left.rank, right.rank), cmp.Compare(left.arrivalIndex, right.arrivalIndex))
}

// waiterHeap is a heap.Interface that maintains Waiter.heapIndex.
type waiterHeap[Request any] []*Waiter[Request]

func (waiters waiterHeap[Request]) Len() int { return len(waiters) }

func (waiters waiterHeap[Request]) Less(left, right int) bool {
	return compareWaiters(waiters[left], waiters[right]) < 0
}

func (waiters waiterHeap[Request]) Swap(left, right int) {
	waiters[left], waiters[right] = waiters[right], waiters[left]
	waiters[left].heapIndex = left
	waiters[right].heapIndex = right
}

func (waiters *waiterHeap[Request]) Push(value any) {
	waiter := value.(*Waiter[Request])
	waiter.heapIndex = len(*waiters)
	*waiters = append(*waiters, waiter)
}

func (waiters *waiterHeap[Request]) Pop() any {
	lastIndex := len(*waiters) - 1
	waiter := (*waiters)[lastIndex]
	waiter.heapIndex = notQueued
	*waiters = slices.Delete(*waiters, lastIndex, lastIndex+1)
	return waiter
}

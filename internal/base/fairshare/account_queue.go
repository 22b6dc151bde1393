package fairshare

import (
	"cmp"
	"container/heap"
)

// accountQueue is a heap.Interface of the accounts that wait for the capacity, with the next to serve first.
type accountQueue []*account

// notQueued is the queueIndex of an account outside the accountQueue.
const notQueued = -1

func (queue accountQueue) Len() int { return len(queue) }

func (queue accountQueue) Less(left, right int) bool {
	return cmp.Or(
		cmp.Compare(queue[left].heldSize, queue[right].heldSize),
		cmp.Compare(queue[left].firstRank, queue[right].firstRank),
		cmp.Compare(queue[left].firstArrivalIndex, queue[right].firstArrivalIndex),
	) < 0
}

func (queue accountQueue) Swap(left, right int) {
	queue[left], queue[right] = queue[right], queue[left]
	queue[left].queueIndex = left
	queue[right].queueIndex = right
}

func (queue *accountQueue) Push(value any) {
	holder := value.(*account)
	holder.queueIndex = len(*queue)
	*queue = append(*queue, holder)
}

func (queue *accountQueue) Pop() any {
	lastIndex := len(*queue) - 1
	holder := (*queue)[lastIndex]
	holder.queueIndex = notQueued
	(*queue)[lastIndex] = nil
	*queue = (*queue)[:lastIndex]
	return holder
}

// placeAccount inserts holder, which has a waiter, or restores the order after a change of it.
func (queue *accountQueue) placeAccount(holder *account) {
	holder.firstRank = holder.getFirstRequest().rank
	holder.firstArrivalIndex = holder.getFirstRequest().arrivalIndex
	if holder.queueIndex == notQueued {
		heap.Push(queue, holder)
	} else {
		heap.Fix(queue, holder.queueIndex)
	}
}

func (queue *accountQueue) removeAccount(holder *account) {
	if holder.queueIndex != notQueued {
		heap.Remove(queue, holder.queueIndex)
	}
}

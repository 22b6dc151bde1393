// Package batchqueue passes items from any number of producers to one consumer in batches.
package batchqueue

import (
	"context"
	"sync"
	"time"
)

// Queue never blocks a producer, so the producers must bound its length.
type Queue[Item any] struct {
	wake  chan struct{}
	pacer pacer

	mutex sync.Mutex
	items []Item
}

// New returns a queue whose consumer receives each item as soon as it is free.
func New[Item any]() *Queue[Item] {
	return NewPaced[Item](0)
}

// NewPaced returns a queue that starts at most one batch per interval while items arrive
// fast enough to share batches. It suits a consumer with a high cost per batch, such as
// a system call. At a lower rate it delays nothing.
func NewPaced[Item any](interval time.Duration) *Queue[Item] {
	return &Queue[Item]{wake: make(chan struct{}, 1), pacer: pacer{interval: interval}}
}

// Push appends items, which the consumer receives in the same batch.
func (queue *Queue[Item]) Push(items ...Item) {
	if len(items) == 0 {
		return
	}
	queue.mutex.Lock()
	wasEmpty := len(queue.items) == 0
	queue.items = append(queue.items, items...)
	queue.mutex.Unlock()
	if wasEmpty {
		select {
		case queue.wake <- struct{}{}:
		default:
		}
	}
}

// Consume calls process with all the items that have accumulated, until ctx ends or
// process fails. The slice is reused after the call.
func (queue *Queue[Item]) Consume(ctx context.Context, process func(items []Item) error) error {
	var batch []Item
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-queue.wake:
		}
		batch = queue.swapItems(batch[:0])
		if len(batch) == 0 {
			continue
		}
		nextBatchTime := queue.pacer.recordBatch(time.Now(), len(batch))
		if err := process(batch); err != nil {
			return err
		}
		clear(batch)
		time.Sleep(time.Until(nextBatchTime))
	}
}

func (queue *Queue[Item]) swapItems(empty []Item) []Item {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	items := queue.items
	queue.items = empty
	return items
}

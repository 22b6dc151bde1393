package replication

import (
	"context"
	"sync"
)

// queue passes items from any number of producers, which never block, to one
// consumer in batches. The producers bound its length.
type queue[T any] struct {
	wake  chan struct{}
	mutex sync.Mutex
	items []T
}

func newQueue[T any]() *queue[T] { return &queue[T]{wake: make(chan struct{}, 1)} }

func (q *queue[T]) push(item T) {
	q.mutex.Lock()
	q.items = append(q.items, item)
	isFirst := len(q.items) == 1
	q.mutex.Unlock()
	if isFirst {
		select {
		case q.wake <- struct{}{}:
		default:
		}
	}
}

// consume calls process with all the items that have accumulated, until ctx ends or
// process fails. The slice is reused after the call.
func (q *queue[T]) consume(ctx context.Context, process func(items []T) error) error {
	var batch []T
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-q.wake:
		}
		q.mutex.Lock()
		batch, q.items = q.items, batch[:0]
		q.mutex.Unlock()
		if len(batch) == 0 {
			continue
		}
		if err := process(batch); err != nil {
			return err
		}
		clear(batch)
	}
}

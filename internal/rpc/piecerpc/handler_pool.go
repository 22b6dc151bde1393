package piecerpc

import (
	"context"
	"sync"
	"sync/atomic"
)

// maxIdleHandlers bounds the goroutines that a handlerPool retains. It covers the puts
// that one sync of a busy node completes together (journal/data-path-speed.md).
const maxIdleHandlers = 64

// handlerPool runs each task on a goroutine of its own, and reuses finished ones. A
// new goroutine would copy its growing stack several times during one put.
type handlerPool struct {
	// ctx ends the idle goroutines.
	ctx        context.Context
	goroutines *sync.WaitGroup
	tasks      chan func()
	idleCount  atomic.Int32
}

func newHandlerPool(ctx context.Context, goroutines *sync.WaitGroup) *handlerPool {
	return &handlerPool{ctx: ctx, goroutines: goroutines, tasks: make(chan func())}
}

func (pool *handlerPool) startTask(task func()) {
	select {
	case pool.tasks <- task:
	default:
		pool.goroutines.Go(func() {
			for ; task != nil; task = pool.waitForTask() {
				task()
			}
		})
	}
}

// waitForTask returns nil if the goroutine must exit.
func (pool *handlerPool) waitForTask() (task func()) {
	defer pool.idleCount.Add(-1)
	if pool.idleCount.Add(1) <= maxIdleHandlers {
		select {
		case task = <-pool.tasks:
		case <-pool.ctx.Done():
		}
	}
	return task
}

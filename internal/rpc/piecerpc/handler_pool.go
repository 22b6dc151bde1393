package piecerpc

import (
	"sync"
	"sync/atomic"
)

// maxIdleHandlers bounds the goroutines that a handlerPool retains. It covers the puts
// that one sync of a busy node completes together (journal/data-path-speed.md).
const maxIdleHandlers = 64

// handlerPool runs each task on a goroutine of its own, and reuses finished ones. A
// new goroutine would copy its growing stack several times during one put or verification.
type handlerPool struct {
	// Closing stopped ends the idle goroutines.
	stopped <-chan struct{}
	// goroutines is nil if nothing waits for the tasks.
	goroutines *sync.WaitGroup
	tasks      chan func()
	idleCount  atomic.Int32
}

func newHandlerPool(stopped <-chan struct{}, goroutines *sync.WaitGroup) *handlerPool {
	return &handlerPool{stopped: stopped, goroutines: goroutines, tasks: make(chan func())}
}

func (pool *handlerPool) startTask(task func()) {
	select {
	case pool.tasks <- task:
	default:
		if pool.goroutines == nil {
			go pool.runTasks(task)
		} else {
			pool.goroutines.Go(func() { pool.runTasks(task) })
		}
	}
}

func (pool *handlerPool) runTasks(first func()) {
	for task := first; task != nil; task = pool.waitForTask() {
		task()
	}
}

// waitForTask returns nil if the goroutine must exit.
func (pool *handlerPool) waitForTask() (task func()) {
	defer pool.idleCount.Add(-1)
	if pool.idleCount.Add(1) <= maxIdleHandlers {
		select {
		case task = <-pool.tasks:
		case <-pool.stopped:
		}
	}
	return task
}

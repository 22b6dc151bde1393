package batchtask

import (
	"context"
	"iter"
	"sync"
)

// maxIdleTasks bounds the coroutines that a group keeps for their grown stacks.
const maxIdleTasks = 64

// Group owns tasks and their coroutines. Call Close after its last Go.
type Group struct {
	scheduler   *Scheduler
	activeTasks sync.WaitGroup

	mutex     sync.Mutex
	idleTasks []*task
}

// NewGroup returns a group without tasks.
func (scheduler *Scheduler) NewGroup() *Group { return &Group{scheduler: scheduler} }

// task is a coroutine that runs one function after another. It is in at most one queue, event or runner.
type task struct {
	group *Group
	// resume returns the event on which the function is suspended, or nil once it has returned.
	resume func() (*Event, bool)
	yield  func(*Event) bool
	stop   func()

	function func(context.Context)
	ctx      *taskContext
}

// taskContext identifies a task by its type, so a derived context does not.
type taskContext struct {
	context.Context
	task *task
}

// Go runs function as a task, with a context that is equivalent to ctx.
func (group *Group) Go(ctx context.Context, function func(context.Context)) {
	group.activeTasks.Add(1)
	started := group.acquireTask()
	started.function = function
	started.ctx = &taskContext{Context: ctx, task: started}
	group.scheduler.enqueueTask(started)
}

// Close waits for the tasks.
func (group *Group) Close() {
	group.activeTasks.Wait()
	for _, idle := range group.idleTasks {
		idle.stop()
	}
	group.idleTasks = nil
}

func (group *Group) acquireTask() *task {
	group.mutex.Lock()
	defer group.mutex.Unlock()
	if count := len(group.idleTasks); count > 0 {
		idle := group.idleTasks[count-1]
		group.idleTasks = group.idleTasks[:count-1]
		return idle
	}
	created := &task{group: group}
	created.resume, created.stop = iter.Pull(created.runFunctions)
	return created
}

func (group *Group) releaseTask(finished *task) {
	defer group.activeTasks.Done()
	finished.function = nil
	finished.ctx = nil
	group.mutex.Lock()
	defer group.mutex.Unlock()
	if len(group.idleTasks) >= maxIdleTasks {
		finished.stop()
		return
	}
	group.idleTasks = append(group.idleTasks, finished)
}

func (coroutine *task) runFunctions(yield func(*Event) bool) {
	coroutine.yield = yield
	for isRunning := true; isRunning; isRunning = yield(nil) {
		coroutine.function(coroutine.ctx)
	}
}

// runUntilSuspended adds the task to its event only after the coroutine has yielded, so that nothing resumes it earlier.
func (coroutine *task) runUntilSuspended() {
	for {
		event, _ := coroutine.resume() // The sequence ends only at stop.
		if event == nil {
			coroutine.group.releaseTask(coroutine)
			return
		}
		if event.addTask(coroutine) {
			return
		}
	}
}

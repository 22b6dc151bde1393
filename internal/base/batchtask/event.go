package batchtask

import (
	"context"
	"sync"
)

// Event happens once. Both tasks and goroutines can wait for it.
type Event struct {
	done chan struct{}

	mutex          sync.Mutex
	isSet          bool
	suspendedTasks []*task
}

// NewEvent returns an event that is not set.
func NewEvent() *Event { return &Event{done: make(chan struct{})} }

// Set may be called once. It does not block.
func (event *Event) Set() {
	event.mutex.Lock()
	event.isSet = true
	event.mutex.Unlock()
	close(event.done)
	for _, suspended := range event.takeTasks() {
		suspended.group.scheduler.enqueueTask(suspended)
	}
}

// Done returns a channel that Set closes.
func (event *Event) Done() <-chan struct{} { return event.done }

// Suspend lets other tasks run until the event is set, but for at most twice suspensionTimeout. The caller then
// waits for Done and for its cancellation as usual. Suspend returns at once unless ctx is exactly the context that
// Group.Go passed to a task. No other goroutine may call it with that context.
func (event *Event) Suspend(ctx context.Context) {
	if running, isTask := ctx.(*taskContext); isTask {
		running.task.yield(event)
	}
}

// addTask reports false if the event is already set.
func (event *Event) addTask(suspended *task) bool {
	scheduler := suspended.group.scheduler
	event.mutex.Lock()
	defer event.mutex.Unlock()
	if event.isSet {
		return false
	}
	if len(event.suspendedTasks) == 0 {
		scheduler.watchEvent(event)
	}
	event.suspendedTasks = append(event.suspendedTasks, suspended)
	return true
}

func (event *Event) takeTasks() []*task {
	event.mutex.Lock()
	defer event.mutex.Unlock()
	tasks := event.suspendedTasks
	event.suspendedTasks = nil
	return tasks
}

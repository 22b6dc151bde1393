// Package batchtask runs many short tasks back to back on few goroutines. A goroutine for each would wake one thread
// per task, and run each on cold caches; see journal/coordinator-cost.md.
//
// A task is a coroutine. It may block like a goroutine, which delays the tasks behind it by at most twice
// stallTimeout. It delays none while it waits in Event.Suspend.
package batchtask

import (
	"sync"
	"time"
)

const (
	// tasksPerRunner is the backlog of one runner beyond which another starts. It is about 0.3 ms of requests.
	tasksPerRunner = 6
	// stallTimeout is the time in the queue after which a task may get a runner of its own.
	stallTimeout = time.Millisecond
	// suspensionTimeout is the period of the sweep that ends the suspensions which have outlasted the previous one.
	suspensionTimeout = 100 * time.Millisecond
)

// Scheduler is shared by the groups whose tasks should run together. Its zero value is ready for use.
// A runner is a goroutine that resumes the ready tasks in turn, and exits when there is none.
type Scheduler struct {
	mutex sync.Mutex
	// readyTasks is a queue. Invariant: len(readyTasks) <= tasksPerRunner*runnerCount.
	readyTasks []*task
	// runnerCount counts the runners of runnerEpoch. Those of earlier epochs exit after their present task.
	runnerCount int
	runnerEpoch uint64

	// stallTimer is pending while watchedCount, the remainder of the queue at the timer's start, is positive.
	stallTimer   *time.Timer
	watchedCount int

	// recentEvents have suspended a task since the last sweep, and oldEvents before it.
	recentEvents, oldEvents []*Event
	isSweepPending          bool
}

func (scheduler *Scheduler) enqueueTask(ready *task) {
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	scheduler.readyTasks = append(scheduler.readyTasks, ready)
	if scheduler.runnerCount > 0 && scheduler.watchedCount == 0 {
		scheduler.startStallTimer()
	}
	if len(scheduler.readyTasks) > tasksPerRunner*scheduler.runnerCount {
		scheduler.startRunner()
	}
}

// startRunner requires mutex.
func (scheduler *Scheduler) startRunner() {
	scheduler.runnerCount++
	go scheduler.runTasks(scheduler.runnerEpoch)
}

func (scheduler *Scheduler) runTasks(epoch uint64) {
	for ready := scheduler.takeTask(epoch); ready != nil; ready = scheduler.takeTask(epoch) {
		ready.runUntilSuspended()
	}
}

// takeTask returns nil if the calling runner must exit.
func (scheduler *Scheduler) takeTask(epoch uint64) *task {
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	if epoch != scheduler.runnerEpoch {
		return nil
	}
	if len(scheduler.readyTasks) == 0 {
		scheduler.runnerCount--
		return nil
	}
	ready := scheduler.readyTasks[0]
	scheduler.readyTasks[0] = nil
	scheduler.readyTasks = scheduler.readyTasks[1:]
	switch {
	case scheduler.watchedCount > 1:
		scheduler.watchedCount--
	case len(scheduler.readyTasks) > 0:
		scheduler.startStallTimer()
	case scheduler.watchedCount == 1:
		scheduler.watchedCount = 0
		scheduler.stallTimer.Stop()
	}
	return ready
}

// startStallTimer requires mutex.
func (scheduler *Scheduler) startStallTimer() {
	scheduler.watchedCount = len(scheduler.readyTasks)
	if scheduler.stallTimer == nil {
		scheduler.stallTimer = time.AfterFunc(stallTimeout, scheduler.replaceRunners)
		return
	}
	scheduler.stallTimer.Reset(stallTimeout)
}

// replaceRunners starts a runner for each ready task, since any of those may block too. If the processors are
// only saturated, the first of them still takes many tasks, and the others find none.
func (scheduler *Scheduler) replaceRunners() {
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	scheduler.watchedCount = 0
	if len(scheduler.readyTasks) == 0 {
		return
	}
	scheduler.runnerEpoch++
	scheduler.runnerCount = 0
	for range scheduler.readyTasks {
		scheduler.startRunner()
	}
}

// watchEvent makes a sweep end the suspensions on event.
func (scheduler *Scheduler) watchEvent(event *Event) {
	scheduler.mutex.Lock()
	defer scheduler.mutex.Unlock()
	scheduler.recentEvents = append(scheduler.recentEvents, event)
	if !scheduler.isSweepPending {
		scheduler.isSweepPending = true
		time.AfterFunc(suspensionTimeout, scheduler.sweepEvents)
	}
}

func (scheduler *Scheduler) sweepEvents() {
	scheduler.mutex.Lock()
	expiredEvents := scheduler.oldEvents
	scheduler.oldEvents = scheduler.recentEvents
	scheduler.recentEvents = nil
	scheduler.isSweepPending = len(scheduler.oldEvents) > 0
	if scheduler.isSweepPending {
		time.AfterFunc(suspensionTimeout, scheduler.sweepEvents)
	}
	scheduler.mutex.Unlock()
	for _, event := range expiredEvents {
		for _, suspended := range event.takeTasks() {
			go suspended.runUntilSuspended() // It is about to block, so it must not use a runner.
		}
	}
}

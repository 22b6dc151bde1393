package storagenode

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/base/waitqueue"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

const (
	// A disk serves requests in its own order, so a foreground request may wait for all background ones in progress.
	// Within foregroundTimeout of the last foreground request, those are limited to maxQueueDuration of work, or one.
	maxQueueDuration   = 5 * time.Millisecond
	foregroundTimeout  = 5 * time.Second
	maxBackgroundCount = 32
	// While foreground requests are in progress, background work waits yieldFactor times its own duration, and so keeps
	// a quarter of the time. maxYieldDuration bounds the wait after a stall.
	yieldFactor      = 3
	maxYieldDuration = 500 * time.Millisecond
	// minYieldDuration is not worth a timer. It lets several cached reads share one wait.
	minYieldDuration   = 3 * time.Millisecond
	serviceTimeDivisor = 8
)

// priorityGate keeps the queue of background requests in the node, where foreground requests pass it, instead of in
// the disk (journal/disk-priority.md). The zero value is ready for use. It is safe for concurrent use.
type priorityGate struct {
	mutex                            sync.Mutex
	foregroundCount, backgroundCount int
	lastForegroundAt                 time.Time
	// serviceTime is the mean time between the ends of background requests while any is in progress. serviceStartedAt
	// is the start of the current interval.
	serviceTime      time.Duration
	serviceStartedAt time.Time
	// yieldEnd is when background work has had no more than its share.
	yieldEnd time.Time
	// waiters count in backgroundCount from their admission.
	waiters waitqueue.Queue[struct{}]
	timer   *time.Timer
}

// enterRequest waits until a request may start, and reports whether that preceded the end of ctx. If so, the caller
// must call leaveRequest.
func (gate *priorityGate) enterRequest(ctx context.Context, priority piecerpc.Priority) (isAdmitted bool) {
	waiter := gate.addRequest(priority)
	if waiter == nil || waiter.WaitForAdmission(ctx) == nil {
		return true
	}
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	return !gate.waiters.Remove(waiter)
}

// addRequest returns nil for a request that need not wait.
func (gate *priorityGate) addRequest(priority piecerpc.Priority) *waitqueue.Waiter[struct{}] {
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	now := time.Now()
	if priority == piecerpc.Foreground {
		gate.foregroundCount++
		gate.lastForegroundAt = now
		return nil
	}
	if gate.waiters.Len() == 0 && gate.hasRoom(now) && gate.getYieldDuration(now) == 0 {
		gate.startBackground(now)
		return nil
	}
	waiter := gate.waiters.Add(struct{}{}, 0)
	gate.admitWaiters(now)
	return waiter
}

func (gate *priorityGate) leaveRequest(priority piecerpc.Priority) {
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	now := time.Now()
	if priority == piecerpc.Foreground {
		gate.foregroundCount--
	} else {
		gate.endBackground(now)
	}
	gate.admitWaiters(now)
}

func (gate *priorityGate) startBackground(now time.Time) {
	if gate.backgroundCount == 0 {
		gate.serviceStartedAt = now
	}
	gate.backgroundCount++
}

func (gate *priorityGate) endBackground(now time.Time) {
	duration := now.Sub(gate.serviceStartedAt)
	gate.backgroundCount--
	gate.serviceStartedAt = now
	gate.serviceTime = cmp.Or(gate.serviceTime, min(duration, maxYieldDuration))
	gate.serviceTime += (min(duration, maxYieldDuration) - gate.serviceTime) / serviceTimeDivisor
	remaining := time.Duration(0)
	if gate.foregroundCount > 0 {
		remaining = max(gate.yieldEnd.Sub(now), 0) + yieldFactor*duration
	}
	gate.yieldEnd = now.Add(min(remaining, maxYieldDuration))
}

func (gate *priorityGate) hasRoom(now time.Time) bool {
	isShared := gate.foregroundCount > 0 || now.Sub(gate.lastForegroundAt) < foregroundTimeout
	queueDuration := time.Duration(gate.backgroundCount+1) * gate.serviceTime
	isQueueShort := gate.serviceTime > 0 && queueDuration <= maxQueueDuration
	return gate.backgroundCount == 0 || (gate.backgroundCount < maxBackgroundCount && (!isShared || isQueueShort))
}

func (gate *priorityGate) getYieldDuration(now time.Time) time.Duration {
	if remaining := gate.yieldEnd.Sub(now); gate.foregroundCount > 0 && remaining >= minYieldDuration {
		return remaining
	}
	return 0
}

func (gate *priorityGate) admitWaiters(now time.Time) {
	for gate.waiters.Len() > 0 && gate.hasRoom(now) {
		switch delay := gate.getYieldDuration(now); {
		case delay == 0:
			gate.waiters.Admit(gate.waiters.GetFirst())
			gate.startBackground(now)
			continue
		case gate.timer == nil:
			gate.timer = time.AfterFunc(delay, gate.handleTimer)
		default:
			gate.timer.Reset(delay)
		}
		return
	}
}

func (gate *priorityGate) handleTimer() {
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	gate.admitWaiters(time.Now())
}

package storagenode

import (
	"context"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

const (
	// Background requests wait for the foreground requests in progress for at most
	// maxYieldDuration, and then start without waiting for backgroundQuantum. They
	// can therefore start during at least half of the time.
	maxYieldDuration  = 5 * time.Millisecond
	backgroundQuantum = 5 * time.Millisecond
)

// priorityGate delays background requests while foreground requests are in progress.
type priorityGate struct {
	mutex           sync.Mutex
	foregroundCount int
	// foregroundIdle is non-nil while a background request waits, and is closed when
	// foregroundCount reaches 0.
	foregroundIdle chan struct{}
	// yieldEnd is the end of the current wait, and the start of the quantum after it.
	yieldEnd time.Time
}

// enterRequest returns when a request may start. The caller must call leaveRequest.
func (gate *priorityGate) enterRequest(ctx context.Context, priority piecerpc.Priority) {
	if priority == piecerpc.Foreground {
		gate.mutex.Lock()
		gate.foregroundCount++
		gate.mutex.Unlock()
		return
	}
	if delay, foregroundIdle := gate.getBackgroundDelay(); delay > 0 {
		timer := time.NewTimer(delay)
		defer timer.Stop()
		select {
		case <-timer.C:
		case <-foregroundIdle:
		case <-ctx.Done():
		}
	}
}

func (gate *priorityGate) getBackgroundDelay() (time.Duration, <-chan struct{}) {
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	if gate.foregroundCount == 0 {
		return 0, nil
	}
	now := time.Now()
	if now.Sub(gate.yieldEnd) >= backgroundQuantum {
		gate.yieldEnd = now.Add(maxYieldDuration)
	}
	if gate.foregroundIdle == nil {
		gate.foregroundIdle = make(chan struct{})
	}
	return gate.yieldEnd.Sub(now), gate.foregroundIdle
}

func (gate *priorityGate) leaveRequest(priority piecerpc.Priority) {
	if priority != piecerpc.Foreground {
		return
	}
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	gate.foregroundCount--
	if gate.foregroundCount == 0 && gate.foregroundIdle != nil {
		close(gate.foregroundIdle)
		gate.foregroundIdle = nil
	}
}

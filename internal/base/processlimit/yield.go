package processlimit

import (
	"context"
	"runtime/metrics"
	"time"
)

const (
	// yieldInterval is the time after which a paused goroutine checks the processors again.
	yieldInterval = time.Millisecond
	// maxPauseFactor bounds the pauses relative to the work, so that a goroutine runs for a
	// tenth of the time in a saturated process.
	maxPauseFactor = 9
	// maxPause bounds one pause, since the work before it may have been descheduled.
	maxPause = 20 * time.Millisecond
	// rowsPerYield is about 0.5 ms of a scan.
	rowsPerYield = 512
	// maxStepDuration is a hundred times the work between two yields. In a longer step, the process
	// was paused or its disk hung.
	maxStepDuration = 50 * time.Millisecond
)

// Yielder gives a long computation a lower priority than the other goroutines of the process.
// The Go scheduler has no priorities, and lets such a computation run for 10 ms at a time.
// A Yielder is not safe for concurrent use.
type Yielder struct {
	isSaturated func() bool
	rowCount    int
	resumedAt   time.Time
	// pauseBudget is negative after a sleep that took longer than requested.
	pauseBudget time.Duration
	// workDuration is the sum of the steps before resumedAt.
	workDuration time.Duration
}

// NewYielder returns the Yielder of a computation that starts now.
func NewYielder() *Yielder {
	return &Yielder{isSaturated: AreProcessorsSaturated, resumedAt: time.Now()}
}

// CountRow follows each row of a scan. The first of every rowsPerYield calls may pause, and returns
// the error of ctx.
func (yielder *Yielder) CountRow(ctx context.Context) error {
	yielder.rowCount++
	if yielder.rowCount%rowsPerYield != 1 {
		return nil
	}
	yielder.yieldProcessor()
	return ctx.Err()
}

// yieldProcessor pauses while goroutines wait for a processor.
func (yielder *Yielder) yieldProcessor() {
	pausedAt := time.Now()
	stepDuration := yielder.getStepDuration(pausedAt)
	yielder.workDuration += stepDuration
	yielder.pauseBudget = min(yielder.pauseBudget+maxPauseFactor*stepDuration, maxPause)
	for time.Since(pausedAt) < yielder.pauseBudget && yielder.isSaturated() {
		time.Sleep(yieldInterval)
	}
	yielder.resumedAt = time.Now()
	yielder.pauseBudget -= yielder.resumedAt.Sub(pausedAt)
}

func (yielder *Yielder) getStepDuration(now time.Time) time.Duration {
	return min(now.Sub(yielder.resumedAt), maxStepDuration)
}

// GetWorkDuration returns the cost of the computation so far. A stall of any length adds at most
// maxStepDuration, so a caller may postpone its next run by a multiple of the result.
func (yielder *Yielder) GetWorkDuration() time.Duration {
	return yielder.workDuration + yielder.getStepDuration(time.Now())
}

// WaitForIdleProcessor returns once no goroutine waits for a processor, and within about timeout.
func WaitForIdleProcessor(timeout time.Duration) {
	for startedAt := time.Now(); time.Since(startedAt)+yieldInterval <= timeout && AreProcessorsSaturated(); {
		time.Sleep(yieldInterval)
	}
}

// AreProcessorsSaturated reports whether a goroutine waits for a processor now.
func AreProcessorsSaturated() bool {
	samples := [...]metrics.Sample{
		{Name: "/sched/goroutines/running:goroutines"},
		{Name: "/sched/goroutines/runnable:goroutines"},
		{Name: "/sched/gomaxprocs:threads"},
	}
	metrics.Read(samples[:])
	return samples[0].Value.Uint64()+samples[1].Value.Uint64() > samples[2].Value.Uint64()
}

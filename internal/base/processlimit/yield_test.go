package processlimit

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func TestYielderPausesOnlyUnderSaturationAndWithinItsBound(t *testing.T) {
	const workDuration = time.Second
	for isSaturated, expected := range map[bool]time.Duration{false: 0, true: maxPauseFactor * workDuration} {
		synctest.Test(t, func(t *testing.T) {
			yielder := NewYielder()
			yielder.isSaturated = func() bool { return isSaturated }
			const stepDuration = yieldInterval / 10
			startedAt := time.Now()
			for range workDuration / stepDuration {
				time.Sleep(stepDuration)
				yielder.yieldProcessor()
			}
			if actual := yielder.GetWorkDuration(); actual != workDuration {
				t.Errorf("isSaturated=%t: the work took %s, expected %s", isSaturated, actual, workDuration)
			}
			if actual := time.Since(startedAt) - workDuration; (actual - expected).Abs() > yieldInterval {
				t.Errorf("isSaturated=%t: pauses took %s, expected %s", isSaturated, actual, expected)
			}
		})
	}
}

func TestSaturationFollowsTheBusyGoroutines(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	waitForSaturation := func(expected bool) error {
		return poll.WaitUntil(ctx, time.Millisecond, func() error {
			if AreProcessorsSaturated() != expected {
				return errors.New("the saturation has not changed")
			}
			return nil
		})
	}
	busyContext, stopBusyLoops := context.WithCancel(ctx)
	var busyLoops sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		busyLoops.Go(func() {
			for busyContext.Err() == nil {
				runtime.Gosched()
			}
		})
	}
	err := waitForSaturation(true)
	stopBusyLoops()
	busyLoops.Wait()
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, waitForSaturation(false))
}

func TestCountRowPausesAScanAndEndsItWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rowDuration, timeout = time.Microsecond, 100 * time.Millisecond
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		yielder := NewYielder()
		yielder.isSaturated = func() bool { return true }
		var workDuration time.Duration
		for workDuration < timeout && yielder.CountRow(ctx) == nil {
			time.Sleep(rowDuration)
			workDuration += rowDuration
		}
		if expected := timeout / (1 + maxPauseFactor); (workDuration - expected).Abs() > yieldInterval {
			t.Errorf("the scan worked for %s, expected %s", workDuration, expected)
		}
	})
}

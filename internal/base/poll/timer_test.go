package poll

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestSleepForEndsWithTheDurationOrTheContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		start := time.Now()
		if err := SleepFor(ctx, 2*time.Second); err != nil || time.Since(start) != 2*time.Second {
			t.Errorf("first SleepFor returned %v at %s, expected nil at 2s", err, time.Since(start))
		}
		err := SleepFor(ctx, 2*time.Second)
		if !errors.Is(err, context.DeadlineExceeded) || time.Since(start) != 3*time.Second {
			t.Errorf("second SleepFor returned %v at %s, expected %v at 3s",
				err, time.Since(start), context.DeadlineExceeded)
		}
	})
}

func TestPeriodicTasksRunAtTheTicksUntilTheContextEnds(t *testing.T) {
	for name, test := range map[string]struct {
		run             func(context.Context, time.Duration, func())
		expectedSeconds []float64
	}{
		"RunAtEachTick":       {RunAtEachTick, []float64{2, 4}},
		"RunNowAndAtEachTick": {RunNowAndAtEachTick, []float64{0, 2, 4}},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 5500*time.Millisecond)
			defer cancel()
			start := time.Now()
			var callSeconds []float64
			task := func() {
				callSeconds = append(callSeconds, time.Since(start).Seconds())
				time.Sleep(time.Second) // The duration of a task must not shift the ticks.
			}
			test.run(ctx, 2*time.Second, task)
			test.run(ctx, 2*time.Second, task) // ctx has ended, so this calls nothing.
			if !slices.Equal(callSeconds, test.expectedSeconds) {
				t.Errorf("%s called the task at seconds %v, expected %v", name, callSeconds, test.expectedSeconds)
			}
		})
	}
}

package rebuild

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/model/nodeload"
)

func TestLoadLimiterAdmitsWritesFirstAtItsRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount, cost = 1000, time.Millisecond
		limiter := newLoadLimiter()
		limiter.setRate(0.5)
		startedAt := time.Now()
		var durations [nodeload.DirectionCount]time.Duration
		var directions sync.WaitGroup
		for direction := range nodeload.DirectionCount {
			directions.Go(func() {
				var calls sync.WaitGroup
				for range callCount {
					calls.Go(func() {
						if err := limiter.admitCall(t.Context(), direction, cost, nil); err != nil {
							t.Error(err)
						}
					})
				}
				calls.Wait()
				durations[direction] = time.Since(startedAt)
			})
		}
		directions.Wait()
		for direction, expected := range map[nodeload.Direction]time.Duration{nodeload.Write: 2 * time.Second, nodeload.Read: 4 * time.Second} {
			if (durations[direction] - expected).Abs() > 2*loadBurstSpan {
				t.Errorf("the calls of direction %d took %s, expected %s", direction, durations[direction], expected)
			}
		}
	})
}

func TestLoadLimiterForgetsCanceledCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newLoadLimiter()
		limiter.setRate(0.001)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		var calls sync.WaitGroup
		for range 10 {
			calls.Go(func() { _ = limiter.admitCall(ctx, nodeload.Read, time.Second, nil) })
		}
		calls.Wait()
		delay := limiter.getQueueDelay(nodeload.Read, 0)
		if report := limiter.takeReport(time.Now()); delay != 0 || report.BackgroundLoad != 1 || report.UrgentLoad != 0 {
			t.Errorf("the queue delay is %s and the report %v, expected only the first call", delay, report)
		}
	})
}

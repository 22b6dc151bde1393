package rebuild

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestLoadLimiterDividesItsRateEquallyWhateverTheCostOfACall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		callCounts := [callStageCount]int{stageFinishing: 150, stageStarting: 1000}
		costs := [callStageCount]time.Duration{stageFinishing: 10 * time.Millisecond, stageStarting: time.Millisecond / 2}
		limiter := newLoadLimiter()
		limiter.setRate(0.5)
		startedAt := time.Now()
		var durations [callStageCount]time.Duration
		var stages sync.WaitGroup
		for stage := range callStageCount {
			stages.Go(func() {
				var calls sync.WaitGroup
				for range callCounts[stage] {
					calls.Go(func() {
						if err := limiter.admitCall(t.Context(), stage, costs[stage], nil); err != nil {
							t.Error(err)
						}
					})
				}
				calls.Wait()
				durations[stage] = time.Since(startedAt)
			})
		}
		stages.Wait()
		for stage, expected := range map[callStage]time.Duration{stageFinishing: 4 * time.Second, stageStarting: 2 * time.Second} {
			if (durations[stage] - expected).Abs() > 3*loadBurstSpan {
				t.Errorf("the calls of stage %d took %s, expected %s", stage, durations[stage], expected)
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
			calls.Go(func() { _ = limiter.admitCall(ctx, stageStarting, time.Second, nil) })
		}
		calls.Wait()
		delay := limiter.getQueueDelay(stageStarting, 0)
		if report := limiter.takeReport(time.Now()); delay != 0 || report.BackgroundLoad != 1 || report.UrgentLoad != 0 {
			t.Errorf("the queue delay is %s and the report %v, expected only the first call", delay, report)
		}
	})
}

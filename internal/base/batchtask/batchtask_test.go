package batchtask

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"go.uber.org/goleak"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func waitForEvent(ctx context.Context, event *Event) error {
	event.Suspend(ctx)
	select {
	case <-event.Done():
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// runInBubble closes the group after test, and lets the last sweeps run.
func runInBubble(t *testing.T, test func(*testing.T, *Group)) {
	synctest.Test(t, func(t *testing.T) {
		group := new(Scheduler).NewGroup()
		test(t, group)
		group.Close()
		time.Sleep(3 * suspensionTimeout)
	})
}

// measureStartDelay returns the virtual time until a new task runs.
func measureStartDelay(ctx context.Context, group *Group) time.Duration {
	startedAt := time.Now()
	delays := make(chan time.Duration, 1)
	group.Go(ctx, func(context.Context) { delays <- time.Since(startedAt) })
	return <-delays
}

func TestSuspendedTasksDelayNoOtherTask(t *testing.T) {
	runInBubble(t, func(t *testing.T, group *Group) {
		event := NewEvent()
		var finishedCount atomic.Int64
		for range 1000 {
			group.Go(t.Context(), func(ctx context.Context) {
				if waitForEvent(ctx, event) == nil {
					finishedCount.Add(1)
				}
			})
		}
		if delay := measureStartDelay(t.Context(), group); delay != 0 || finishedCount.Load() != 0 {
			t.Errorf("a task started after %s and %d others finished, expected no delay and none", delay, finishedCount.Load())
		}
		event.Set()
		synctest.Wait()
		if count := finishedCount.Load(); count != 1000 {
			t.Errorf("%d tasks finished at the event, expected 1000", count)
		}
	})
}

func TestBlockedTasksDelayOthersByAtMostTwoStallTimeouts(t *testing.T) {
	runInBubble(t, func(t *testing.T, group *Group) {
		release := make(chan struct{})
		defer close(release)
		random := rand.New(rand.NewPCG(1, 2))
		for range 300 {
			for range random.IntN(20) {
				blockedDuration := time.Duration(random.IntN(4)) * stallTimeout / 3
				group.Go(t.Context(), func(context.Context) {
					if blockedDuration == stallTimeout {
						<-release
					}
					time.Sleep(blockedDuration)
				})
			}
			if delay := measureStartDelay(t.Context(), group); delay > 2*stallTimeout {
				t.Fatalf("a task started after %s, expected at most %s", delay, 2*stallTimeout)
			}
		}
	})
}

func TestSuspendedTaskNoticesItsCancellation(t *testing.T) {
	runInBubble(t, func(t *testing.T, group *Group) {
		ctx, cancel := context.WithCancel(t.Context())
		results := make(chan error, 1)
		group.Go(ctx, func(ctx context.Context) { results <- waitForEvent(ctx, NewEvent()) })
		synctest.Wait()
		canceledAt := time.Now()
		cancel()
		if err := <-results; err == nil || time.Since(canceledAt) > 2*suspensionTimeout {
			t.Errorf("the task returned %v after %s, expected an error within %s",
				err, time.Since(canceledAt), 2*suspensionTimeout)
		}
	})
}

func TestGoroutineOfATaskWaitsWithADerivedContext(t *testing.T) {
	runInBubble(t, func(t *testing.T, group *Group) {
		event := NewEvent()
		results := make(chan error, 1)
		group.Go(t.Context(), func(ctx context.Context) {
			go func() { results <- waitForEvent(context.WithoutCancel(ctx), event) }()
		})
		synctest.Wait()
		event.Set()
		if err := <-results; err != nil {
			t.Errorf("the goroutine returned %v, expected nil", err)
		}
	})
}

func TestEveryTaskOfSeveralGroupsRunsOnceWhileEventsRace(t *testing.T) {
	const groupCount, taskCount = 4, 5000
	var scheduler Scheduler
	var stepCount atomic.Int64
	var producers sync.WaitGroup
	for range groupCount {
		producers.Go(func() {
			group := scheduler.NewGroup()
			defer group.Close()
			for range taskCount {
				group.Go(t.Context(), func(ctx context.Context) {
					for range 2 {
						event := NewEvent()
						go event.Set()
						if waitForEvent(ctx, event) == nil {
							stepCount.Add(1)
						}
					}
				})
			}
		})
	}
	producers.Wait()
	if count := stepCount.Load(); count != 2*groupCount*taskCount {
		t.Errorf("the tasks took %d steps, expected %d", count, 2*groupCount*taskCount)
	}
}

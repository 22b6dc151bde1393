package batchqueue

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

type consumption struct {
	itemCount  int
	batchCount int
	maxDelay   time.Duration
}

// offerItems pushes one item per gap for a second of virtual time.
func offerItems(t *testing.T, queue *Queue[time.Time], gap time.Duration) (result consumption) {
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		defer cancel()
		for range time.Second / gap {
			queue.Push(time.Now())
			time.Sleep(gap)
		}
		time.Sleep(time.Second)
	}()
	err := queue.Consume(ctx, func(pushTimes []time.Time) error {
		result.batchCount++
		result.itemCount += len(pushTimes)
		result.maxDelay = max(result.maxDelay, time.Since(pushTimes[0]))
		return nil
	})
	if err != nil {
		t.Fatalf("Consume returned %v, expected nil", err)
	}
	return result
}

func TestQueueIsPacedOnlyAtAHighRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval = 2 * time.Millisecond
		queue := NewPaced[time.Time](interval)

		busy := offerItems(t, queue, 200*time.Microsecond)
		if busy.itemCount != 5000 || busy.batchCount > 1000 || busy.maxDelay > interval {
			t.Errorf("high rate gave %+v, expected 5000 items in at most 1000 batches within %s", busy, interval)
		}
		calm := offerItems(t, queue, 1250*time.Microsecond)
		if expected := (consumption{itemCount: 800, batchCount: 800}); calm != expected {
			t.Errorf("low rate gave %+v, expected %+v", calm, expected)
		}
	})
}

func TestConsumeReturnsTheErrorOfProcess(t *testing.T) {
	queue := New[int]()
	queue.Push(1)
	expected := errors.New("process failed")
	if err := queue.Consume(t.Context(), func([]int) error { return expected }); !errors.Is(err, expected) {
		t.Errorf("Consume returned %v, expected %v", err, expected)
	}
}

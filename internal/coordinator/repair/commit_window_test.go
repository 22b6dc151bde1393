package repair

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func TestFullCommitWindowAdmitsAfterACommitEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window := newCommitWindow()
		window.waitForProcessor = func(time.Duration) {}
		var leave func()
		for range max(window.processorCount, 2) {
			var err error
			leave, err = window.admitSegments(t.Context(), windowSegmentsPerProcessor)
			testcheck.RequireNoError(t, err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := window.admitSegments(ctx, 1); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("admitSegments returned %v in a full window, expected %v", err, context.DeadlineExceeded)
		}
		leave()
		_, err := window.admitSegments(t.Context(), windowSegmentsPerProcessor)
		testcheck.RequireNoError(t, err)
	})
}

func TestSaturatedProcessKeepsAMinimumCommitRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window := newCommitWindow()
		window.waitForProcessor = time.Sleep
		startedAt := time.Now()
		for range 10 * window.processorCount {
			go func() {
				if leave, err := window.admitSegments(t.Context(), 100); err == nil {
					leave()
				}
			}()
		}
		time.Sleep(time.Nanosecond)
		_, err := window.admitSegments(t.Context(), 0)
		testcheck.RequireNoError(t, err)
		if duration := time.Since(startedAt).Round(time.Millisecond); duration != time.Second {
			t.Errorf("1,000 segments for each processor took %s, expected 1s", duration)
		}
	})
}

package repair

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func TestFullCommitWindowAdmitsAfterACommitEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window := newCommitWindow()
		window.waitForProcessor = func(time.Duration) {}
		var leave func()
		for range max(window.processorCount, 2) {
			var err error
			leave, err = window.admitSegments(t.Context(), windowSegmentsPerProcessor, false)
			testcheck.RequireNoError(t, err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := window.admitSegments(ctx, 1, false); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("admitSegments returned %v in a full window, expected %v", err, context.DeadlineExceeded)
		}
		leave()
		_, err := window.admitSegments(t.Context(), windowSegmentsPerProcessor, false)
		testcheck.RequireNoError(t, err)
	})
}

func TestSaturatedProcessKeepsAMinimumCommitRate(t *testing.T) {
	for _, wakeUpDelay := range []time.Duration{0, 5 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			window := newCommitWindow()
			window.waitForProcessor = func(timeout time.Duration) {
				if timeout > 0 {
					time.Sleep(timeout + wakeUpDelay)
				}
			}
			time.Sleep(time.Minute) // An idle period earns no credit.
			startedAt := time.Now()
			for range 10 * window.processorCount {
				go func() {
					if leave, err := window.admitSegments(t.Context(), 125, false); err == nil {
						leave()
					}
				}()
			}
			synctest.Wait()
			_, err := window.admitSegments(t.Context(), 0, false)
			testcheck.RequireNoError(t, err)
			duration := time.Since(startedAt).Round(time.Millisecond)
			if duration < time.Second || duration > time.Second+wakeUpDelay {
				t.Errorf("1,250 segments for each processor took %s with wake-ups %s late, expected 1s", duration, wakeUpDelay)
			}
		})
	}
}

func TestCommitsOfAnIdleProcessDelayNoLaterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window := newCommitWindow()
		var timeouts []time.Duration
		window.waitForProcessor = func(timeout time.Duration) { timeouts = append(timeouts, timeout) }
		for range 3 {
			leave, err := window.admitSegments(t.Context(), 100, false)
			testcheck.RequireNoError(t, err)
			leave()
		}
		if timeouts[2] != timeouts[0] {
			t.Errorf("the timeouts are %v, expected equal ones", timeouts)
		}
	})
}

func TestUrgentCommitWaitsForAtMostOneOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window := newCommitWindow()
		window.segments = semaphore.NewWeighted(1)
		window.waitForProcessor = func(time.Duration) {}
		leave, err := window.admitSegments(t.Context(), 1, false)
		testcheck.RequireNoError(t, err)
		var admissions []bool
		for _, isUrgent := range []bool{false, false, false, true} {
			go func() {
				if leave, err := window.admitSegments(t.Context(), 1, isUrgent); err == nil {
					admissions = append(admissions, isUrgent)
					leave()
				}
			}()
			synctest.Wait()
		}
		leave()
		synctest.Wait()
		if expected := []bool{false, true, false, false}; !slices.Equal(admissions, expected) {
			t.Errorf("the admitted commits have isUrgent %v, expected %v", admissions, expected)
		}
	})
}

func TestShardsWithoutAWriteQuorumDelayAnotherOnlyOnce(t *testing.T) {
	const blockedShardCount, commitTimeout = 4, 30 * time.Second
	synctest.Test(t, func(t *testing.T) {
		window := newCommitWindow()
		window.segments = semaphore.NewWeighted(segmentsPerEntry)
		window.waitForProcessor = func(time.Duration) {}
		ctx := t.Context()
		for range blockedShardCount {
			shard := newShardCommits()
			for range 10 {
				go func() {
					for ctx.Err() == nil {
						if leave, err := window.admitCommit(ctx, shard, segmentsPerEntry, true); err == nil {
							_ = poll.SleepFor(ctx, commitTimeout) // The loop checks ctx.
							leave(false)
						}
					}
				}()
			}
		}
		synctest.Wait()
		shard := newShardCommits()
		var totalDelay time.Duration
		for range 100 {
			startedAt := time.Now()
			leave, err := window.admitCommit(ctx, shard, segmentsPerEntry, true)
			testcheck.RequireNoError(t, err)
			totalDelay += time.Since(startedAt)
			leave(true)
			time.Sleep(time.Second)
		}
		if maxDelay := blockedShardCount * time.Second; totalDelay > maxDelay {
			t.Errorf("the commits of the writable shard waited %s in all, expected at most %s", totalDelay, maxDelay)
		}
	})
}

func TestUrgentCommitOfASlowShardWaitsForNoOtherCommit(t *testing.T) {
	const commitDuration = 2 * maxCommitAge
	synctest.Test(t, func(t *testing.T) {
		window := newCommitWindow()
		shard := newShardCommits()
		shard.isSlow.Store(true)
		for range 10 {
			go func() {
				if leave, err := window.admitCommit(t.Context(), shard, segmentsPerEntry, false); err == nil {
					leave(poll.SleepFor(t.Context(), commitDuration) == nil)
				}
			}()
		}
		synctest.Wait()
		startedAt := time.Now()
		leave, err := window.admitCommit(t.Context(), shard, 1, true)
		testcheck.RequireNoError(t, err)
		leave(false)
		if delay := time.Since(startedAt); delay > 0 {
			t.Errorf("the urgent commit waited %s, expected no wait", delay)
		}
	})
}

package rebuild

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ranking"
)

func TestWaitingReservationUsesTheReserveOnceItIsUrgent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := newMemoryBudget(400)
		first, err := budget.reserveBytes(t.Context(), t.Context(), 1000)
		testcheck.RequireNoError(t, err)
		nonUrgentContext, markUrgent := context.WithCancel(t.Context())
		var second *reservation
		go func() { second, err = budget.reserveBytes(t.Context(), nonUrgentContext, 100) }()
		checkReservedBytes := func(expected int64) {
			t.Helper()
			synctest.Wait()
			if reserved := budget.reservedBytes.Load(); reserved != expected || err != nil {
				t.Fatalf("%d bytes are reserved with error %v, expected %d", reserved, err, expected)
			}
		}
		checkReservedBytes(300)
		markUrgent()
		checkReservedBytes(400)
		first.shrinkTo(0)
		second.shrinkTo(0)
		checkReservedBytes(0)
	})
}

func TestBacklogFollowsTheRateOfFinishedWork(t *testing.T) {
	job := ranking.Load{SegmentCount: 1, ByteCount: 64 << 20}
	limits := backlogLimits{memoryBudget: 2 << 30, workShare: 1}
	for jobsPerSecond, expectedCount := range map[int]int64{1: 9, 10: 45} {
		var backlog backlog
		now := time.Now()
		for range 200 * jobsPerSecond {
			for backlog.hasRoom(classNormal, limits, now) {
				backlog.addWork(job, now)
			}
			now = now.Add(time.Second / time.Duration(jobsPerSecond))
			backlog.recordTransfer(now)
			backlog.removeWork(job, job.ByteCount, now)
		}
		if count := backlog.unfinished.SegmentCount + 1; count != expectedCount {
			t.Errorf("at %d jobs a second, %d are leased, expected %d", jobsPerSecond, count, expectedCount)
		}
	}
	limits.workShare = 0
	if new(backlog).hasRoom(classUrgent, limits, time.Now()) {
		t.Error("a suspended worker has room for work")
	}
}

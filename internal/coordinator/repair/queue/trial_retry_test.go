package queue

import (
	"math"
	"testing"
	"time"
)

func TestSuccessfulTrialEndsTheDelaysOfUrgentSegments(t *testing.T) {
	const urgentEnd, failureCount = 41, 8
	items := []Item{newItem(1, 30), newItem(2, 31), newItem(3, 32), newItem(4, 45)}
	queue, now := New(10, origin), origin
	for attempt := range LeaseID(failureCount) {
		now = now.Add(time.Hour)
		for _, item := range items {
			queue.Offer(item)
		}
		checkLease(t, queue, attempt, allRepairs, now, items...)
		for _, item := range items {
			queue.Defer(attempt, item, now)
		}
	}

	now = now.Add(minRetryDelay)
	queue.StartTrialRetry(urgentEnd, math.Inf(1), now)
	checkLease(t, queue, 100, allRepairs, now, items[0])
	queue.StartTrialRetry(urgentEnd, math.Inf(1), now)
	checkLease(t, queue, 101, allRepairs, now)
	queue.Defer(100, items[0], now)

	queue.StartTrialRetry(urgentEnd, math.Inf(1), now)
	checkLease(t, queue, 102, allRepairs, now, items[1])
	queue.RecordProgress(102, items[1].ID, true)
	checkLease(t, queue, 103, allRepairs, now, items[0], items[2])
}

func TestFailingTrialsStayWithinTheirRate(t *testing.T) {
	const urgentEnd, bytesPerSecond, duration = 41, 1, 1000 * time.Second
	queue, item := New(10, origin), newItem(1, 30)
	queue.Offer(item)
	var byteCount uint32
	for elapsed := time.Duration(0); elapsed < duration; elapsed += time.Second {
		now := origin.Add(elapsed)
		queue.StartTrialRetry(urgentEnd, bytesPerSecond, now)
		if len(queue.Lease(LeaseID(elapsed), allRepairs, now)) > 0 {
			byteCount += item.ByteCount
			queue.Defer(LeaseID(elapsed), item, now)
		}
	}
	if expected := bytesPerSecond*uint32(duration.Seconds()) + item.ByteCount; byteCount != expected {
		t.Errorf("the first attempt and the trials had %d bytes, expected %d", byteCount, expected)
	}
}

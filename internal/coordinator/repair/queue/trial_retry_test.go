package queue

import (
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
	queue.StartTrialRetry(urgentEnd, now)
	checkLease(t, queue, 100, allRepairs, now, items[0])
	queue.StartTrialRetry(urgentEnd, now)
	checkLease(t, queue, 101, allRepairs, now)
	queue.Defer(100, items[0], now)

	queue.StartTrialRetry(urgentEnd, now)
	checkLease(t, queue, 102, allRepairs, now, items[1])
	queue.RecordProgress(102, items[1].ID, true)
	checkLease(t, queue, 103, allRepairs, now, items[0], items[2])
}

package queue

import (
	"math"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/ranking"
)

var allSalvage = Limit{MaxRank: ranking.RankSalvage, Load: allRepairs.Load}

func newUrgentSalvage(index int, health ranking.Rank) Item {
	item := newItem(index, health)
	item.IsUrgentSalvage = true
	return item
}

func limitToOne(limit Limit) Limit {
	limit.Load.SegmentCount = 1
	return limit
}

func TestSegmentWhoseSalvageKeepsFailingIsDemoted(t *testing.T) {
	queue, salvage, now := New(10, origin), newUrgentSalvage(0, 25), origin
	for attempt := range LeaseID(maxSegmentSalvageFailures) {
		queue.Offer(salvage)
		checkLease(t, queue, attempt, allRepairs, now, salvage)
		queue.RecordSalvageResult(attempt, salvage.ID, false)
		queue.Defer(attempt, salvage, now)
		now = now.Add(time.Hour)
	}
	queue.Offer(salvage)
	checkLease(t, queue, 10, allRepairs, now)
	checkLease(t, queue, 11, allSalvage, now, salvage)
}

func TestFailingSalvageYieldsToRepairsUntilAnAttemptSucceeds(t *testing.T) {
	queue := New(2*maxSalvageFailures, origin)
	for index := range maxSalvageFailures {
		queue.Offer(newUrgentSalvage(index, 20))
	}
	first, second := newUrgentSalvage(1000, 25), newUrgentSalvage(1001, 26)
	repairs := []Item{newItem(1002, 30), newItem(1003, 31)}
	for _, item := range []Item{second, first, repairs[0], repairs[1]} {
		queue.Offer(item)
	}
	for index := range maxSalvageFailures {
		failed := newUrgentSalvage(index, 20)
		checkLease(t, queue, LeaseID(index), limitToOne(allRepairs), origin, failed)
		queue.RecordSalvageResult(LeaseID(index), failed.ID, false)
		queue.Defer(LeaseID(index), failed, origin)
	}
	checkLease(t, queue, 1000, limitToOne(allRepairs), origin, repairs[0])

	checkLease(t, queue, 1001, limitToOne(allSalvage), origin, first)
	queue.RecordSalvageResult(1001, first.ID, true)
	checkLease(t, queue, 1002, allRepairs, origin, second, repairs[1])
}

func TestDemotedSegmentsAreUrgentAgainOnceTheirHoldersReturn(t *testing.T) {
	const urgentEnd = 41
	salvages := []Item{newUrgentSalvage(1, 24), newUrgentSalvage(2, 25), newUrgentSalvage(3, 26)}
	queue, now := New(10, origin), origin
	for attempt := range LeaseID(maxSegmentSalvageFailures) {
		now = now.Add(time.Hour)
		for _, item := range salvages {
			queue.Offer(item)
		}
		checkLease(t, queue, attempt, allRepairs, now, salvages...)
		for _, item := range salvages {
			queue.RecordSalvageResult(attempt, item.ID, false)
			queue.Defer(attempt, item, now)
		}
	}

	now = now.Add(minRetryDelay)
	queue.StartTrialRetry(urgentEnd, math.Inf(1), now)
	checkLease(t, queue, 100, allRepairs, now, salvages[0])
	if load := queue.SumLoadBelow(urgentEnd); load.SegmentCount != 0 {
		t.Errorf("the urgent load is %+v during the trial, expected none that starts an emergency", load)
	}
	queue.RecordSalvageResult(100, salvages[0].ID, true)
	queue.RecordProgress(100, salvages[0].ID, true)
	checkLease(t, queue, 101, allRepairs, now, salvages[1:]...)
}

package queue

import (
	"testing"

	"github.com/nimbara/nimbara/internal/model/ranking"
)

const testUrgentEnd = 41

// leaseItems returns a queue in which lease 1 has the items from 0 to itemCount.
func leaseItems(itemCount int, rank ranking.Rank) (*Queue, Limit) {
	queue := New(itemCount, origin)
	for index := range itemCount {
		queue.Offer(newItem(index, rank))
	}
	limit := allRepairs
	limit.UrgentEnd = testUrgentEnd
	queue.Lease(1, limit, origin)
	return queue, limit
}

func TestRepairThatBecomesUrgentGetsOneMoreLeaseAndIsNotRevoked(t *testing.T) {
	queue, limit := leaseItems(10*leasedSegmentsPerDuplicate, 50)
	queue.Offer(newLargeItem(40))
	queue.Offer(newItem(1, testUrgentEnd))
	queue.Offer(newItem(2, 40))
	checkLease(t, queue, 2, limit, origin, newItem(2, 40))
	checkRevoked(t, queue, 1)

	queue.Offer(newItem(2, 35))
	queue.Requeue(1, newItem(2, 35))
	checkLease(t, queue, 3, limit, origin)
}

func TestDuplicatesOfUrgentRepairsAreBounded(t *testing.T) {
	for _, test := range []struct {
		leasedCount   int
		leasedRank    ranking.Rank
		expectedCount int
	}{
		{3 * leasedSegmentsPerDuplicate, 50, 3},
		{2 * maxDuplicateCount * leasedSegmentsPerDuplicate, 50, maxDuplicateCount},
		{3 * leasedSegmentsPerDuplicate, 40, 0},
	} {
		queue, limit := leaseItems(test.leasedCount, test.leasedRank)
		for index := range test.leasedCount {
			queue.Offer(newItem(index, 35))
		}
		if duplicateCount := len(queue.Lease(2, limit, origin)); duplicateCount != test.expectedCount {
			t.Errorf("the second lease has %d segments, expected %+v", duplicateCount, test)
		}
	}
}

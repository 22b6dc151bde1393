package queue

import "github.com/nimbara/nimbara/internal/model/ranking"

// A cheap repair that becomes urgent during its lease would wait for the thousands of others in its batch. It therefore
// leaves the lease, and the next request for urgent work gets it. The holder is not told, because its rebuilt pieces may
// become the last ones of the segment. The shard accepts only the first replacement of each slot.
const (
	// leasedSegmentsPerDuplicate repairs that are not urgent permit one such duplicate, up to maxDuplicateCount in a row.
	// If more become urgent, the workers promote their whole batches.
	leasedSegmentsPerDuplicate = 8
	maxDuplicateCount          = 64
)

// wasLeasedWithoutUrgency takes an entry in stateLeased.
func (queue *Queue) wasLeasedWithoutUrgency(leased *entry) bool {
	return leased.leasedRank >= queue.leases[leased.lease].urgentEnd && leased.leasedRank < ranking.RankRestoringMove
}

func (queue *Queue) addDuplicateCredit(leased *entry) {
	if queue.wasLeasedWithoutUrgency(leased) {
		queue.duplicateCredit = min(queue.duplicateCredit+1, maxDuplicateCount*leasedSegmentsPerDuplicate)
	}
}

// tryChargeDuplicate reports whether an entry in stateLeased should wait for a second lease, now that it has item.
func (queue *Queue) tryChargeDuplicate(leased *entry, item Item) bool {
	if item.ByteCount > ranking.MaxCheapRepairBytes || queue.duplicateCredit < leasedSegmentsPerDuplicate {
		return false
	}
	if item.getWorkRank() >= queue.leases[leased.lease].urgentEnd || !queue.wasLeasedWithoutUrgency(leased) {
		return false
	}
	queue.duplicateCredit -= leasedSegmentsPerDuplicate
	return true
}

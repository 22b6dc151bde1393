package queue

import (
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
)

// Only an attempt shows whether suspended or unserving holders supply their pieces. Urgent salvage attempts have the
// lowest ranks, so failing ones would starve the segments that can be rebuilt. These constants bound that.
const (
	// maxSegmentSalvageFailures consecutive failures demote one segment to ranking.RankSalvage, until such a one succeeds.
	maxSegmentSalvageFailures = 3
	// maxSalvageFailures demotes all segments, until the next success.
	maxSalvageFailures = 256
	// failuresPerSalvageSuccess is what one success makes up for. A failed attempt reads at most a share of each piece.
	failuresPerSalvageSuccess = 8
)

// getWorkRank returns the argument of ranking.Rank.IsSupersededBy, which does not depend on the urgency of a salvage attempt.
func (item Item) getWorkRank() ranking.Rank {
	if item.IsUrgentSalvage {
		return ranking.RankSalvage
	}
	return item.Rank
}

// IsSelectedBy is ranking.Rank.IsSelectedBy for either of the ranks that a queue can give item.
func (item Item) IsSelectedBy(maxRank ranking.Rank) bool {
	return item.Rank.IsSelectedBy(maxRank) || item.getWorkRank().IsSelectedBy(maxRank)
}

func (queue *Queue) isSalvageDemoted() bool { return queue.salvageFailureCount >= maxSalvageFailures }

func (queue *Queue) getEffectiveRank(item Item, failureCount uint8) ranking.Rank {
	if (failureCount >= maxSegmentSalvageFailures || queue.isSalvageDemoted()) && !queue.isTrialRetry(item.ID) {
		return item.getWorkRank()
	}
	return item.Rank
}

// RecordSalvageResult counts whether lease id has stored a piece of segment. It ignores a segment that was not leased
// for an urgent salvage attempt, and every result of an attempt but the first.
func (queue *Queue) RecordSalvageResult(id LeaseID, segment ids.SegmentID, hasStoredPiece bool) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	index, found := queue.findLeased(id, segment)
	if !found || !queue.arena.entries[index].isSalvageLeased {
		return
	}
	leased := &queue.arena.entries[index]
	leased.isSalvageLeased = false
	wasDemoted := queue.isSalvageDemoted()
	switch {
	case hasStoredPiece:
		queue.salvageFailureCount = max(queue.salvageFailureCount-failuresPerSalvageSuccess, 0)
	// A demoted attempt has delayed no repair, and there is only one trial at a time.
	case leased.rank != ranking.RankSalvage && !queue.isTrialRetry(segment):
		queue.salvageFailureCount = min(queue.salvageFailureCount+1, maxSalvageFailures)
	}
	haveHoldersReturned := hasStoredPiece && leased.failureCount >= maxSegmentSalvageFailures
	if haveHoldersReturned {
		for index := range queue.arena.entries {
			if member := &queue.arena.entries[index]; member.isUrgentSalvage {
				member.failureCount = min(member.failureCount, 1)
			}
		}
	}
	if haveHoldersReturned || queue.isSalvageDemoted() != wasDemoted {
		queue.updateSalvageRanks()
	}
}

// updateSalvageRanks visits every entry. A deferred one gets its rank when it waits again.
func (queue *Queue) updateSalvageRanks() {
	for index := range entryIndex(len(queue.arena.entries)) {
		if member := &queue.arena.entries[index]; member.state == stateWaiting && member.isUrgentSalvage {
			queue.updateEntry(index, queue.getItem(index), stateWaiting)
		}
	}
	queue.hasDiscardedRepair = true // ranking.RankSalvage may have had no room for some.
}

// Package queue is the repair queue of one shard: bounded, in memory and ordered by
// rank. It is derived state, which the next scan rebuilds after a failover. It has
// no clock; callers pass the time.
package queue

import (
	"slices"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
)

// Item is one segment that needs work.
type Item struct {
	ID   ids.SegmentID
	Rank ranking.Rank
	// ByteCount estimates the bytes to read plus write.
	ByteCount uint32
	// IsExpedited is set for a move that includes a repair. It precedes the other moves, which may all be slow. It is
	// also set for a salvage attempt without IsInconsistent, because an uploader can create any number of the others.
	IsExpedited bool
	// IsInconsistent is set for the retry of a segment whose rebuilt pieces did not match its root.
	IsInconsistent bool
	// IsUrgentSalvage is set for a salvage attempt whose Rank is that of an urgent repair. The queue gives it
	// ranking.RankSalvage instead while such attempts fail.
	IsUrgentSalvage bool
}

// Queue is safe for concurrent use. A segment is in at most one of the states
// waiting, leased and deferred.
type Queue struct {
	// capacity bounds waiting repairs, salvage attempts, moves and deferred segments
	// separately, so that none of them displaces another.
	capacity int64
	origin   time.Time

	mutex   sync.Mutex
	arena   arena
	indexes map[ids.SegmentID]entryIndex
	waiting [ranking.RankCount]list
	// waitingRepairCount is the length of the waiting lists below RankSalvage.
	waitingRepairCount int64
	leased             list
	deferred           list
	leases             map[LeaseID]*lease
	scanGeneration     uint32
	// completedGeneration is the scanGeneration of the last CompleteScan.
	completedGeneration uint32
	// Each flag is set if the capacity has discarded a segment since BeginScan.
	hasDiscardedRepair, hasDiscardedMove bool
	// salvageFailureCount is the number of failed urgent salvage attempts that no success has made up for.
	salvageFailureCount int
	trial               trialRetry
	nextTrialAt         time.Time
	// duplicateCredit is in leased segments. See leasedSegmentsPerDuplicate.
	duplicateCredit int
}

// New returns an empty queue. now is any reading of the callers' monotonic clock.
func New(capacity int, now time.Time) *Queue {
	return &Queue{
		capacity: int64(capacity),
		origin:   now,
		indexes:  map[ids.SegmentID]entryIndex{},
		leases:   map[LeaseID]*lease{},
	}
}

// Offer adds item or updates its rank. A lower rank ends a retry delay, and so does a loss of health of an inconsistent
// segment, whose rank is constant. A full queue keeps the lowest ranks. Offer reports whether the segment is deferred.
func (queue *Queue) Offer(item Item) (isDeferred bool) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	return queue.offerItem(item)
}

func (queue *Queue) offerItem(item Item) (isDeferred bool) {
	if index, found := queue.indexes[item.ID]; found {
		offered := &queue.arena.entries[index]
		offered.scanGeneration = queue.scanGeneration
		offered.hasRecovered = false
		nextState := offered.state
		needsMorePieces := item.IsInconsistent && item.ByteCount > offered.byteCount
		if nextState == stateDeferred && (queue.getEffectiveRank(item, offered.failureCount) < offered.rank || needsMorePieces) {
			nextState = stateWaiting
		}
		if nextState == stateLeased && offered.leasedRank.IsSupersededBy(item.getWorkRank()) {
			queue.revokeEntry(index)
			nextState = stateWaiting
		}
		if nextState == stateLeased && queue.tryChargeDuplicate(offered, item) {
			nextState = stateWaiting
		}
		if nextState == stateLeased && item.Rank == ranking.RankRestoringMove {
			// The worker plans its job from a newer state than the rank in the queue, so the job may be this move.
			offered.leasedRank = item.Rank
		}
		if queue.getItem(index) != item || nextState != offered.state {
			queue.updateEntry(index, item, nextState)
		}
		return nextState == stateDeferred
	}
	added := entry{id: item.ID, scanGeneration: queue.scanGeneration}
	queue.assignItem(&added, item)
	if queue.makeRoom(&added) {
		index := queue.arena.allocateEntry(added)
		queue.indexes[item.ID] = index
		queue.linkEntry(index, stateWaiting)
	}
	return false
}

// BeginScan starts a generation. Call it before the scan opens its snapshot or
// offers its first row.
func (queue *Queue) BeginScan() {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.scanGeneration++
	queue.hasDiscardedRepair = false
	queue.hasDiscardedMove = false
}

// CompleteScan removes the segments that are not leased and were not offered since
// BeginScan, because they no longer need work.
func (queue *Queue) CompleteScan() {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.completedGeneration = queue.scanGeneration
	for index := range queue.arena.entries {
		entry := &queue.arena.entries[index]
		if (entry.state == stateWaiting || entry.state == stateDeferred) &&
			entry.scanGeneration != queue.scanGeneration {
			queue.unlinkEntry(entryIndex(index))
			queue.deleteEntry(entryIndex(index))
		}
	}
	if len(queue.indexes) == 0 && len(queue.arena.entries) > 0 {
		// A map never shrinks, so return the memory of a past storm.
		queue.arena = arena{}
		queue.indexes = map[ids.SegmentID]entryIndex{}
	}
}

// NeedsRefill reports whether the capacity has discarded segments for which there
// is room now. It is false while the deferred segments are at capacity, because a
// scan would then only offer segments that have already failed.
func (queue *Queue) NeedsRefill() bool {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.deferred.load.SegmentCount >= queue.capacity {
		return false
	}
	return (queue.hasDiscardedRepair && queue.waitingRepairCount <= queue.capacity/2) ||
		(queue.hasDiscardedMove && queue.waiting[ranking.RankMove].load.SegmentCount <= queue.capacity/2)
}

// Status is the content of a Queue.
type Status struct {
	Waiting       ranking.Histogram
	LeasedCount   int64
	DeferredCount int64
}

// GetStatus returns the current content.
func (queue *Queue) GetStatus() Status {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	status := Status{LeasedCount: queue.leased.load.SegmentCount, DeferredCount: queue.deferred.load.SegmentCount}
	for rank := range queue.waiting {
		status.Waiting[rank] = queue.waiting[rank].load
	}
	return status
}

// SumLoadBelow returns the waiting and leased work with a rank below end. It omits the leased segments that the last
// complete scan did not offer or that have recovered, because their ranks are outdated.
func (queue *Queue) SumLoadBelow(end ranking.Rank) (sum ranking.Load) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	for _, waiting := range queue.waiting[:end] {
		sum.SegmentCount += waiting.load.SegmentCount
		sum.ByteCount += waiting.load.ByteCount
	}
	for index := queue.leased.head; index != 0; index = queue.arena.entries[index].next {
		leased := &queue.arena.entries[index]
		if leased.rank < end && leased.scanGeneration >= queue.completedGeneration && !leased.hasRecovered {
			sum.SegmentCount++
			sum.ByteCount += int64(leased.byteCount)
		}
	}
	// The trials of a segment that is lost for good must not keep an emergency.
	if index, found := queue.indexes[queue.trial.segment]; found && queue.trial.urgentEnd != 0 {
		if trial := &queue.arena.entries[index]; trial.isUrgentSalvage && trial.rank < end {
			sum.SegmentCount = max(sum.SegmentCount-1, 0)
			sum.ByteCount = max(sum.ByteCount-int64(trial.byteCount), 0)
		}
	}
	return sum
}

// HasRankBelow reports whether one of segments is in the queue, in any state, with a rank below end.
func (queue *Queue) HasRankBelow(segments []ids.SegmentID, end ranking.Rank) bool {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	return slices.ContainsFunc(segments, func(segment ids.SegmentID) bool {
		index, found := queue.indexes[segment]
		return found && queue.arena.entries[index].rank < end
	})
}

// makeRoom reports whether added may wait, and discards the highest-ranked repair, or a move that is not
// expedited, if that is necessary.
func (queue *Queue) makeRoom(added *entry) bool {
	rank := added.rank
	if rank >= ranking.RankSalvage {
		hasRoom := queue.waiting[rank].load.SegmentCount < queue.capacity
		queue.hasDiscardedMove = queue.hasDiscardedMove || (!hasRoom && rank == ranking.RankMove)
		last := queue.waiting[rank].tail
		if hasRoom || !added.isFirstInRank() || queue.arena.entries[last].isFirstInRank() {
			return hasRoom
		}
		queue.unlinkEntry(last)
		queue.deleteEntry(last)
		return true
	}
	if queue.waitingRepairCount < queue.capacity {
		return true
	}
	queue.hasDiscardedRepair = true
	for highest := ranking.RankSalvage - 1; highest > rank; highest-- {
		if index := queue.waiting[highest].tail; index != 0 {
			queue.unlinkEntry(index)
			queue.deleteEntry(index)
			return true
		}
	}
	return false
}

// updateEntry gives a linked entry the rank of item and moves it to next. It deletes
// the entry if next is at capacity.
func (queue *Queue) updateEntry(index entryIndex, item Item, next state) {
	queue.unlinkEntry(index)
	entry := &queue.arena.entries[index]
	if item.Rank < entry.assessedRank || item.getWorkRank() < queue.getItem(index).getWorkRank() {
		entry.failureCount = min(entry.failureCount, 1) // Earlier failures were of less urgent work.
	}
	queue.assignItem(entry, item)
	if (next == stateWaiting && !queue.makeRoom(entry)) ||
		(next == stateDeferred && queue.deferred.load.SegmentCount >= queue.capacity) {
		queue.deleteEntry(index)
		return
	}
	queue.linkEntry(index, next)
}

// assignItem is the inverse of getItem, for an entry that is not linked.
func (queue *Queue) assignItem(target *entry, item Item) {
	target.rank = queue.getEffectiveRank(item, target.failureCount)
	target.assessedRank = item.Rank
	target.byteCount = item.ByteCount
	target.isExpedited = item.IsExpedited
	target.isInconsistent = item.IsInconsistent
	target.isUrgentSalvage = item.IsUrgentSalvage
}

func (queue *Queue) getItem(index entryIndex) Item {
	entry := &queue.arena.entries[index]
	return Item{
		ID: entry.id, Rank: entry.assessedRank, ByteCount: entry.byteCount,
		IsExpedited: entry.isExpedited, IsInconsistent: entry.isInconsistent, IsUrgentSalvage: entry.isUrgentSalvage,
	}
}

func (queue *Queue) getList(member *entry) *list {
	switch member.state {
	case stateLeased:
		return &queue.leased
	case stateDeferred:
		return &queue.deferred
	default:
		return &queue.waiting[member.rank]
	}
}

func (queue *Queue) linkEntry(index entryIndex, next state) {
	entry := &queue.arena.entries[index]
	entry.state = next
	entry.hasRecovered = false
	target := queue.getList(entry)
	previous := target.tail
	if entry.isFirstInRank() {
		previous = 0
	}
	queue.arena.insertEntry(target, index, previous)
	if next == stateWaiting && entry.rank < ranking.RankSalvage {
		queue.waitingRepairCount++
	}
}

func (queue *Queue) unlinkEntry(index entryIndex) {
	entry := &queue.arena.entries[index]
	queue.arena.unlinkEntry(queue.getList(entry), index)
	if entry.state == stateWaiting && entry.rank < ranking.RankSalvage {
		queue.waitingRepairCount--
	}
}

// deleteEntry releases an unlinked entry.
func (queue *Queue) deleteEntry(index entryIndex) {
	delete(queue.indexes, queue.arena.entries[index].id)
	queue.arena.releaseEntry(index)
}

package queue

import (
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
)

type state uint8

const (
	stateWaiting state = iota + 1
	stateLeased
	stateDeferred
)

// entryIndex is an index into arena.entries. 0 means no entry.
type entryIndex int32

// entry contains no pointers, so the garbage collector does not scan the arena.
type entry struct {
	id ids.SegmentID
	// lease and leaseAge are set in stateLeased. Invariant: Queue.leases has lease.
	lease LeaseID
	// leaseAge is negative while it postpones the next takeover.
	leaseAge time.Duration
	// deferredAt is set in stateDeferred, as an offset from Queue.origin.
	deferredAt     int64
	byteCount      uint32
	scanGeneration uint32
	previous, next entryIndex
	// rank is assessedRank, which is that of Item, unless the queue has demoted an urgent salvage attempt.
	rank, assessedRank ranking.Rank
	state              state
	// leasedRank is set in stateLeased, to the Item.getWorkRank for which the worker has planned.
	leasedRank ranking.Rank
	// takeoverCount is the number of times that a worker has tried to take the segment from another.
	takeoverCount uint8
	// failureCount is the number of consecutive attempts without progress.
	failureCount uint8
	// isExpedited, isInconsistent and isUrgentSalvage are those of Item.
	isExpedited, isInconsistent, isUrgentSalvage bool
	// isSalvageLeased is set in stateLeased, from the lease of an urgent salvage attempt until its result is counted.
	isSalvageLeased bool
	// isRetryEarly is set in stateDeferred once the fleet has improved.
	isRetryEarly bool
	// wasInconsistent is set once an attempt has found the segment's pieces inconsistent.
	wasInconsistent bool
	// wasReleased is set once Release has taken the segment from a lease.
	wasReleased bool
	// hasRecovered is set from RecordRecovery until the next Offer or change of state.
	hasRecovered bool
}

// isFirstInRank reports whether the entry is expedited, or is a demoted salvage attempt that has not failed itself.
func (member *entry) isFirstInRank() bool {
	return member.isExpedited || (member.rank != member.assessedRank && member.failureCount == 0)
}

// list is a doubly linked list of entries of one arena.
type list struct {
	head, tail entryIndex
	load       ranking.Load
}

// arena stores entries in one slice and reuses released indexes.
type arena struct {
	entries     []entry
	freeIndexes []entryIndex
}

func (arena *arena) allocateEntry(value entry) entryIndex {
	if last := len(arena.freeIndexes) - 1; last >= 0 {
		index := arena.freeIndexes[last]
		arena.freeIndexes = arena.freeIndexes[:last]
		arena.entries[index] = value
		return index
	}
	if len(arena.entries) == 0 {
		arena.entries = append(arena.entries, entry{})
	}
	arena.entries = append(arena.entries, value)
	return entryIndex(len(arena.entries) - 1)
}

func (arena *arena) releaseEntry(index entryIndex) {
	arena.entries[index] = entry{}
	arena.freeIndexes = append(arena.freeIndexes, index)
}

// insertEntry links index after previous, or at the head if previous is 0.
func (arena *arena) insertEntry(target *list, index, previous entryIndex) {
	added := &arena.entries[index]
	added.previous = previous
	if previous == 0 {
		added.next = target.head
		target.head = index
	} else {
		added.next = arena.entries[previous].next
		arena.entries[previous].next = index
	}
	if added.next == 0 {
		target.tail = index
	} else {
		arena.entries[added.next].previous = index
	}
	target.load.SegmentCount++
	target.load.ByteCount += int64(added.byteCount)
}

func (arena *arena) unlinkEntry(source *list, index entryIndex) {
	removed := &arena.entries[index]
	if removed.previous == 0 {
		source.head = removed.next
	} else {
		arena.entries[removed.previous].next = removed.next
	}
	if removed.next == 0 {
		source.tail = removed.previous
	} else {
		arena.entries[removed.next].previous = removed.previous
	}
	source.load.SegmentCount--
	source.load.ByteCount -= int64(removed.byteCount)
}

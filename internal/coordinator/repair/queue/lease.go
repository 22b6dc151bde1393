package queue

import (
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
)

const (
	// The delay before a deferred segment is retried doubles from minRetryDelay to
	// maxRetryDelay.
	minRetryDelay = time.Second
	maxRetryDelay = 10 * time.Minute
	// maxEarlyRetryDelay replaces maxRetryDelay after the fleet has improved. It is
	// not 0 because in a large fleet some node returns every few seconds.
	maxEarlyRetryDelay = 8 * time.Second
	// salvageDelayFactor multiplies the delays of a salvage attempt, which rarely succeeds.
	salvageDelayFactor = 16
	// maxInconsistentRetryDelay is long, because each such attempt reads the whole segment.
	maxInconsistentRetryDelay = 6 * time.Hour
	// maxFailureCount keeps the doubling of the delay inside a time.Duration.
	maxFailureCount = 16
)

// LeaseID identifies a lease. A lease only avoids duplicate work.
type LeaseID uint64

type lease struct {
	worker            ranking.WorkerID
	startedAt, expiry time.Time
	// urgentEnd is that of Limit.
	urgentEnd ranking.Rank
	// segments and byteCount include the segments that have since left the lease.
	segments  []ids.SegmentID
	byteCount int64
	// isTakeover is set if the lease acquires each of its segments only by storing a piece of it.
	isTakeover bool
	// isUnthrottled is the worker's last statement that none of its transfers waits for the bandwidth limit.
	isUnthrottled bool
	// isStalled is the worker's last statement that none of its transfers ends.
	isStalled bool
	// commitCount counts the calls of BeginCommit that have not ended.
	commitCount int
	// revoked has the segments that the lease has lost since the last Renew.
	revoked []ids.SegmentID
	// damaged has the arguments of RecordDamage since the last TakeDamagedSegments.
	damaged []ids.SegmentID
}

func (held *lease) hasRoom(item Item, limit ranking.Load) bool {
	return int64(len(held.segments)) < limit.SegmentCount &&
		(len(held.segments) == 0 || held.byteCount+int64(item.ByteCount) <= limit.ByteCount)
}

func (held *lease) addItem(item Item) {
	held.segments = append(held.segments, item.ID)
	held.byteCount += int64(item.ByteCount)
}

// Limit bounds a lease.
type Limit struct {
	// Worker is the holder of the lease.
	Worker ranking.WorkerID
	// MaxRank selects ranks as in ranking.Rank.IsSelectedBy.
	MaxRank ranking.Rank
	// UrgentEnd is the lowest rank that is not urgent.
	UrgentEnd ranking.Rank
	// Load may be exceeded in bytes by a lease of one segment.
	Load ranking.Load
}

// Lease moves the lowest-ranked waiting segments within limit to a new lease, and
// returns them in ascending order of rank.
func (queue *Queue) Lease(id LeaseID, limit Limit, now time.Time) []ids.SegmentID {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	rank := ranking.Rank(0)
	if limit.MaxRank >= ranking.RankSalvage {
		rank = limit.MaxRank
	}
	created := queue.createLease(id, limit, now)
	for rank <= limit.MaxRank {
		index := queue.waiting[rank].head
		if index == 0 {
			rank++
			continue
		}
		item := queue.getItem(index)
		if !created.hasRoom(item, limit.Load) {
			break
		}
		queue.leaseEntry(id, index, item)
	}
	return created.segments
}

// createLease adds a lease without segments.
func (queue *Queue) createLease(id LeaseID, limit Limit, now time.Time) *lease {
	created := &lease{worker: limit.Worker, urgentEnd: limit.UrgentEnd, startedAt: now, expiry: now.Add(ranking.LeaseDuration)}
	queue.leases[id] = created
	return created
}

// leaseEntry moves an entry in any state to lease id.
func (queue *Queue) leaseEntry(id LeaseID, index entryIndex, item Item) {
	queue.updateEntry(index, item, stateLeased)
	leased := &queue.arena.entries[index]
	leased.lease = id
	leased.leasedRank = item.getWorkRank()
	leased.isSalvageLeased = item.IsUrgentSalvage
	leased.leaseAge = 0
	queue.leases[id].addItem(item)
	queue.addDuplicateCredit(leased)
}

// Renew extends the lease, and returns the segments that it has lost since the last call. isKnown is false if
// Advance has expired it, or if another queue issued it.
func (queue *Queue) Renew(id LeaseID, now time.Time) (revoked []ids.SegmentID, isKnown bool) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	renewed := queue.leases[id]
	if renewed == nil {
		return nil, false
	}
	renewed.expiry = now.Add(ranking.LeaseDuration)
	revoked = renewed.revoked
	renewed.revoked = nil
	return revoked, true
}

// Release returns the injured segments of lease id to the waiting state, and revokes them. It leaves the urgent ones,
// whose rebuilt pieces may be their last, and releases a segment only once, which bounds the repeated reads.
func (queue *Queue) Release(id LeaseID, policy *ranking.Policy) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	held := queue.leases[id]
	if held == nil {
		return
	}
	for _, segment := range held.segments {
		index, found := queue.findLeased(id, segment)
		if !found {
			continue
		}
		leased := &queue.arena.entries[index]
		if !leased.wasReleased && !leased.hasRecovered && policy.GetRankPriority(leased.rank) == ranking.PriorityNormal {
			leased.wasReleased = true
			queue.revokeEntry(index)
			queue.updateEntry(index, queue.getItem(index), stateWaiting)
		}
	}
}

// RecordDamage states that a slot of segment may have been marked lost. It ignores a segment that is not leased.
func (queue *Queue) RecordDamage(segment ids.SegmentID) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if index, found := queue.indexes[segment]; found && queue.arena.entries[index].state == stateLeased {
		held := queue.leases[queue.arena.entries[index].lease]
		held.damaged = append(held.damaged, segment)
	}
}

// RecordRecovery states that segment has reached repair.threshold. Its job may continue to store pieces.
func (queue *Queue) RecordRecovery(segment ids.SegmentID) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if index, found := queue.indexes[segment]; found {
		queue.arena.entries[index].hasRecovered = true
	}
}

// TakeDamagedSegments returns up to maxCount of the segments of lease id for which RecordDamage was called.
func (queue *Queue) TakeDamagedSegments(id LeaseID, maxCount int) (segments []ids.SegmentID) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if held := queue.leases[id]; held != nil {
		count := min(maxCount, len(held.damaged))
		segments = held.damaged[:count:count]
		held.damaged = held.damaged[count:]
	}
	return segments
}

// RestoreLease recreates an unknown lease with those of items that no other lease holds, or with all of them just
// after a failover. It ignores limit.Load.
func (queue *Queue) RestoreLease(id LeaseID, limit Limit, items []Item, now time.Time) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.leases[id] != nil {
		return
	}
	restored := queue.createLease(id, limit, now)
	for _, item := range items {
		queue.offerItem(item) // The first scan may not have reached it.
		index, found := queue.indexes[item.ID]
		switch {
		// Any job of a lease of ranking.RankRestoringMove may be a move. Revoking a repair costs only duplicate work.
		case limit.MaxRank.IsSupersededBy(item.getWorkRank()):
			restored.revoked = append(restored.revoked, item.ID)
		case found && queue.arena.entries[index].state != stateLeased:
			queue.leaseEntry(id, index, item)
		// The previous leader's lease would not have expired yet, and its job is ahead of the duplicate.
		case found && queue.arena.entries[index].lease != id && now.Sub(queue.origin) < ranking.LeaseDuration:
			queue.revokeEntry(index)
			queue.leaseEntry(id, index, item)
		}
	}
}

// Remove deletes a segment that needs no work or cannot be worked on, in any state.
func (queue *Queue) Remove(segment ids.SegmentID) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if index, found := queue.indexes[segment]; found {
		queue.unlinkEntry(index)
		queue.deleteEntry(index)
	}
}

// Requeue returns a segment that still needs work from lease id to the waiting
// state. It has no effect on a segment that the lease does not hold.
func (queue *Queue) Requeue(id LeaseID, item Item) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if index, found := queue.findLeased(id, item.ID); found {
		queue.requeueEntry(index, item)
	}
}

// Resume makes a segment wait that has gained a piece and still needs work, unless a lease holds it. An unrecoverable
// one is in no lease, and would otherwise remain absent or deferred.
func (queue *Queue) Resume(item Item) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	index, found := queue.indexes[item.ID]
	switch {
	case !found:
		queue.offerItem(item)
	case queue.arena.entries[index].state == stateDeferred:
		queue.requeueEntry(index, item)
	}
}

func (queue *Queue) requeueEntry(index entryIndex, item Item) {
	queue.arena.entries[index].failureCount = 0
	queue.arena.entries[index].scanGeneration = queue.scanGeneration
	queue.updateEntry(index, item, stateWaiting)
}

// Defer postpones a segment on which the holder of lease id made no progress. It
// has no effect on a segment that the lease does not hold.
func (queue *Queue) Defer(id LeaseID, item Item, now time.Time) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if index, found := queue.findLeased(id, item.ID); found {
		entry := &queue.arena.entries[index]
		entry.failureCount = min(entry.failureCount+1, maxFailureCount)
		entry.deferredAt = int64(now.Sub(queue.origin))
		entry.isRetryEarly = false
		if queue.isTrialRetry(item.ID) {
			queue.trial = trialRetry{}
		}
		entry.scanGeneration = queue.scanGeneration
		queue.updateEntry(index, item, stateDeferred)
	}
}

// RecordInconsistency reports whether an attempt before that of lease id has found the segment inconsistent too.
func (queue *Queue) RecordInconsistency(id LeaseID, segment ids.SegmentID) (isConfirmed bool) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if index, found := queue.findLeased(id, segment); found {
		isConfirmed = queue.arena.entries[index].wasInconsistent
		queue.arena.entries[index].wasInconsistent = true
	}
	return isConfirmed
}

// ShortenRetryDelays limits the delay of the segments that are deferred now to
// maxEarlyRetryDelay. Call it when a holder or an eligible node has returned.
func (queue *Queue) ShortenRetryDelays() {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	for index := queue.deferred.head; index != 0; index = queue.arena.entries[index].next {
		queue.arena.entries[index].isRetryEarly = true
	}
}

// Advance returns the segments of expired leases, and the deferred segments whose
// delay has passed, to the waiting state.
func (queue *Queue) Advance(now time.Time) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	for id, held := range queue.leases {
		if now.Before(held.expiry) {
			continue
		}
		delete(queue.leases, id)
		for _, segment := range held.segments {
			if index, found := queue.findLeased(id, segment); found {
				queue.updateEntry(index, queue.getItem(index), stateWaiting)
			}
		}
	}
	elapsed := now.Sub(queue.origin)
	for index := queue.deferred.head; index != 0; {
		entry := queue.arena.entries[index]
		if elapsed-time.Duration(entry.deferredAt) >= entry.getRetryDelay() {
			queue.updateEntry(index, queue.getItem(index), stateWaiting)
		}
		index = entry.next
	}
}

func (deferred *entry) getRetryDelay() time.Duration {
	if deferred.isInconsistent {
		return poll.GetBackoffDelay(int(deferred.failureCount-1), salvageDelayFactor*minRetryDelay, maxInconsistentRetryDelay)
	}
	limit := maxRetryDelay
	if deferred.isRetryEarly {
		limit = maxEarlyRetryDelay
	}
	delay := poll.GetBackoffDelay(int(deferred.failureCount-1), minRetryDelay, limit)
	if deferred.rank == ranking.RankSalvage {
		return min(salvageDelayFactor*delay, maxRetryDelay)
	}
	return delay
}

func (queue *Queue) findLeased(id LeaseID, segment ids.SegmentID) (entryIndex, bool) {
	index, found := queue.indexes[segment]
	return index, found && queue.arena.entries[index].state == stateLeased && queue.arena.entries[index].lease == id
}

package queue

import (
	"cmp"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
)

const (
	// Under a bandwidth limit, a lease whose worker waits for it does not age for limitSharingFactor times its
	// transfer time at the limit. It shares the limit with other leases, and another worker would wait as long.
	limitSharingFactor = 16
	// The trial of a takeover lasts minTrialDuration, which doubles with each takeover of a segment.
	minTrialDuration = ranking.MinTakeoverAge / 2
	// A segment's next trial starts after trialPeriodFactor times the duration of the last. That bounds what
	// trials take from the holder of the lease if both use the same slow link.
	trialPeriodFactor = 4
	// A cheap repair of an injured segment ages tailAgeFactor times as fast as time passes in the tail, and any other like an urgent
	// one. A cheap urgent one ages urgentAgeFactor times as fast while its shard has at most maxCheapUrgentCount urgent
	// segments. After maxEarlyTakeovers, the cause is not the worker.
	maxEarlyTakeovers   = 2
	tailAgeFactor       = 10
	urgentAgeFactor     = 4
	maxCheapUrgentCount = 16
	// maxTakeoverCount keeps the doubling inside a time.Duration.
	maxTakeoverCount = 16
)

// AgingRules are the inputs of AgeLeases.
type AgingRules struct {
	Policy *ranking.Policy
	// BandwidthLimit is in bytes per second, or 0. EmergencyLimit replaces it for an urgent segment, if it is higher.
	BandwidthLimit, EmergencyLimit int64
	// IsInTail is that of the scheduler's last response.
	IsInTail bool
}

// scaleElapsed returns the lease age that leased gains in elapsed.
func (rules AgingRules) scaleElapsed(leased *entry, elapsed time.Duration, urgentCount int64, isStalled bool) time.Duration {
	priority := rules.Policy.GetRankPriority(leased.rank)
	isCheap := leased.byteCount <= ranking.MaxCheapRepairBytes && !leased.hasRecovered &&
		priority >= ranking.PriorityNormal && leased.takeoverCount < maxEarlyTakeovers
	switch {
	case isCheap && rules.IsInTail:
		return tailAgeFactor * elapsed
	case isCheap && priority == ranking.PriorityUrgent && urgentCount <= maxCheapUrgentCount:
		return urgentAgeFactor * elapsed
	case (isStalled || rules.IsInTail) && priority == ranking.PriorityNormal && !leased.hasRecovered && leased.takeoverCount < maxEarlyTakeovers:
		return elapsed
	default:
		return priority.ScaleLeaseAge(elapsed)
	}
}

// AgeLeases adds elapsed to the lease age of each leased segment, scaled by rules for its current rank. It returns
// the highest age of each worker that has reached ranking.MinTakeoverAge.
func (queue *Queue) AgeLeases(elapsed time.Duration, rules AgingRules, now time.Time) map[ranking.WorkerID]time.Duration {
	urgentCount := queue.SumLoadBelow(ranking.Rank(rules.Policy.UrgentThreshold)).SegmentCount
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	highestAges := map[ranking.WorkerID]time.Duration{}
	for index := queue.leased.head; index != 0; index = queue.arena.entries[index].next {
		leased := &queue.arena.entries[index]
		held := queue.leases[leased.lease]
		isUrgent := rules.Policy.GetRankPriority(leased.rank) == ranking.PriorityUrgent
		waitsForShard := held.commitCount > 0 && !isUrgent
		bandwidthLimit := rules.BandwidthLimit
		if isUrgent {
			bandwidthLimit = max(bandwidthLimit, rules.EmergencyLimit)
		}
		if waitsForShard || held.isThrottled(bandwidthLimit, now) {
			continue
		}
		leased.leaseAge += rules.scaleElapsed(leased, elapsed, urgentCount, held.isStalled)
		if leased.leaseAge >= ranking.MinTakeoverAge {
			highestAges[held.worker] = max(highestAges[held.worker], leased.leaseAge)
		}
	}
	return highestAges
}

// BeginCommit states that results of lease id wait in this shard until endCommit is called. The lease does not age
// meanwhile, because the results of a takeover would wait behind them. An urgent segment does, since its commit has priority.
func (queue *Queue) BeginCommit(id LeaseID) (endCommit func()) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	held := queue.leases[id]
	if held == nil {
		return func() {}
	}
	held.commitCount++
	return func() {
		queue.mutex.Lock()
		defer queue.mutex.Unlock()
		held.commitCount--
	}
}

// SetUnthrottled records whether the worker of lease id has no transfer that waits for the bandwidth limit.
func (queue *Queue) SetUnthrottled(id LeaseID, isUnthrottled bool) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if held := queue.leases[id]; held != nil {
		held.isUnthrottled = isUnthrottled
	}
}

// SetStalled records whether no transfer of the worker of lease id ends. Its injured segments then age like urgent ones.
func (queue *Queue) SetStalled(id LeaseID, isStalled bool) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if held := queue.leases[id]; held != nil {
		held.isStalled = isStalled
	}
}

// isThrottled reports whether bandwidthLimit explains that the lease is unfinished.
func (held *lease) isThrottled(bandwidthLimit int64, now time.Time) bool {
	permittedBytes := now.Sub(held.startedAt).Seconds() * float64(bandwidthLimit) / limitSharingFactor
	return bandwidthLimit != 0 && !held.isUnthrottled && permittedBytes < float64(held.byteCount)
}

// TakeOver starts a trial of the segments that other workers have held for a lease age of at least minAge, lowest
// rank first. Nothing shows yet that limit.Worker is faster, so their holders keep them until RecordProgress.
// It ignores limit.MaxRank.
func (queue *Queue) TakeOver(
	id LeaseID, limit Limit, minAge time.Duration, now time.Time,
) (segments []ids.SegmentID, trialDuration time.Duration) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	minAge = max(minAge, ranking.MinTakeoverAge)
	entries := queue.arena.entries
	var overdueIndexes []entryIndex
	for index := queue.leased.head; index != 0; index = entries[index].next {
		if entries[index].leaseAge >= minAge && queue.leases[entries[index].lease].worker != limit.Worker {
			overdueIndexes = append(overdueIndexes, index)
		}
	}
	if len(overdueIndexes) == 0 {
		return nil, 0
	}
	slices.SortStableFunc(overdueIndexes, func(left, right entryIndex) int {
		return cmp.Compare(entries[left].rank, entries[right].rank)
	})
	created := queue.createLease(id, limit, now)
	created.isTakeover = true
	// minAge is a multiple of the duration of the worker's own jobs.
	trialDuration = minAge / 2
	for _, index := range overdueIndexes {
		item := queue.getItem(index)
		if !created.hasRoom(item, limit.Load) {
			break
		}
		created.addItem(item)
		trialDuration = max(trialDuration, minTrialDuration<<entries[index].takeoverCount)
	}
	for _, index := range overdueIndexes[:len(created.segments)] {
		entries[index].takeoverCount = min(entries[index].takeoverCount+1, maxTakeoverCount)
		entries[index].leaseAge = ranking.MinTakeoverAge - trialPeriodFactor*trialDuration
	}
	return created.segments, trialDuration
}

// RecordProgress restarts the lease age of a segment that has gained a piece from lease id, and completes its
// takeover. isRepair is false for a move.
func (queue *Queue) RecordProgress(id LeaseID, segment ids.SegmentID, isRepair bool) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	index, found := queue.indexes[segment]
	if !found || queue.arena.entries[index].state != stateLeased || queue.leases[id] == nil {
		return
	}
	leased := &queue.arena.entries[index]
	if leased.lease != id {
		if !queue.leases[id].isTakeover {
			return
		}
		queue.revokeEntry(index)
		leased.lease = id
	}
	leased.leaseAge = min(leased.leaseAge, 0)
	defer queue.completeTrialRetry(segment)
	if isRepair {
		// A salvage attempt that stores pieces is a repair, and must not lose its lease by succeeding.
		leased.leasedRank = min(leased.leasedRank, ranking.RankRestoringMove-1)
	}
}

// revokeEntry records for Renew that a leased entry leaves its lease.
func (queue *Queue) revokeEntry(index entryIndex) {
	leased := &queue.arena.entries[index]
	held := queue.leases[leased.lease]
	held.revoked = append(held.revoked, leased.id)
}

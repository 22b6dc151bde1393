// Package linkshare bounds the concurrent transfers on one direction of a process's own network link,
// whose rate is unknown. Transfers beyond what the link can carry add no throughput, and slow all
// others toward their timeouts.
package linkshare

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/base/waitqueue"
)

const (
	// TargetBytesPerSecond is the rate that the limit leaves to each transfer: one frame of the piece
	// protocol a second, and well above the rate below which a node aborts a put.
	TargetBytesPerSecond = 64 << 10
	// initialLimit suits a link of 2 Mbit/s. The first fast transfer raises it.
	initialLimit = 4
	// minLimit keeps the link in use during the round trip of one transfer.
	minLimit = 2
	// urgentLimitFactor reserves permits for urgent transfers, which then need not wait for the end of others.
	urgentLimitFactor = 2
	// After a wait of probeDelay, one transfer per probeInterval exceeds the limit. If only the peers of the active
	// transfers are slow, the probe is fast and raises the limit.
	probeDelay    = 500 * time.Millisecond
	probeInterval = 5 * time.Second
	// minEvidenceCount slow transfers at once are not explained by slow peers.
	minEvidenceCount = 16
)

// Limiter admits transfers up to a limit that follows the link. By Little's law, a transfer with rate
// r among n concurrent ones shows a total of n*r, which supports n*r/TargetBytesPerSecond transfers.
// Any fast transfer raises the limit toward that. A slow one lowers it only if no transfer was fast in
// the meantime, because a slow peer says nothing about this link.
//
// Of the clients that wait, the one with the fewest permits is admitted first. A permit cannot be revoked, so for
// a client without one, each other client counts as one transfer. That admits less than twice the limit in all.
//
// The zero value is ready for use. It is safe for concurrent use.
type Limiter struct {
	// InitialLimit, if not 0, replaces the default. It is set before the first use.
	InitialLimit int
	// MinLimit is a lower bound of the limit. It is set before the first use.
	MinLimit int

	mutex sync.Mutex
	// limit is 0 until it first changes.
	limit       int
	activeCount int
	// activeCounts has the clients that hold a permit.
	activeCounts map[uint64]int
	// waiters has the non-empty queue of each client.
	waiters      map[uint64]*waitqueue.Queue[*Permit]
	arrivalCount uint64
	// activeSeconds is the integral of activeCount until integratedAt.
	activeSeconds float64
	integratedAt  time.Time
	lastFastAt    time.Time
	lastProbeAt   time.Time
}

// Permit is the admission of one transfer. A nil Permit is valid and has no effect.
type Permit struct {
	limiter      *Limiter
	clientID     uint64
	arrivalIndex uint64
	isUrgent     bool
	usesReserve  bool
	waiter       *waitqueue.Waiter[*Permit]

	// The limiter's mutex guards these fields.
	isActive             bool
	grantedAt            time.Time
	activeSecondsAtGrant float64
}

// Acquire waits for a permit until ctx ends. Urgent transfers are admitted before others.
func (limiter *Limiter) Acquire(ctx context.Context, isUrgent bool) (*Permit, error) {
	return limiter.AcquireForClient(ctx, 0, isUrgent)
}

// AcquireForClient is Acquire for a link that several clients share.
func (limiter *Limiter) AcquireForClient(ctx context.Context, clientID uint64, isUrgent bool) (*Permit, error) {
	return limiter.waitForPermit(ctx, &Permit{clientID: clientID, isUrgent: isUrgent, usesReserve: isUrgent})
}

// AcquireWithoutReserve is AcquireForClient, except that an urgent transfer gets none of the reserved permits.
func (limiter *Limiter) AcquireWithoutReserve(ctx context.Context, clientID uint64, isUrgent bool) (*Permit, error) {
	return limiter.waitForPermit(ctx, &Permit{clientID: clientID, isUrgent: isUrgent})
}

func (limiter *Limiter) waitForPermit(ctx context.Context, permit *Permit) (*Permit, error) {
	permit.limiter = limiter
	if isAdmitted := limiter.addWaiter(permit); isAdmitted {
		return permit, nil
	}
	for {
		select {
		case <-permit.waiter.WatchAdmission():
			return permit, nil
		case <-time.After(probeDelay):
			limiter.admitProbe()
		case <-ctx.Done():
			permit.Release()
			return nil, ctx.Err()
		}
	}
}

func (limiter *Limiter) addWaiter(permit *Permit) (isAdmitted bool) {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	if limiter.waiters == nil {
		limiter.waiters = make(map[uint64]*waitqueue.Queue[*Permit])
		limiter.activeCounts = make(map[uint64]int)
	}
	limiter.arrivalCount++
	permit.arrivalIndex = limiter.arrivalCount
	if limiter.waiters[permit.clientID] == nil {
		limiter.waiters[permit.clientID] = &waitqueue.Queue[*Permit]{}
	}
	permit.waiter = limiter.waiters[permit.clientID].Add(permit, waitqueue.GetUrgencyRank(permit.isUrgent))
	limiter.admitWaiters(time.Now())
	return permit.isActive
}

// admitProbe admits one waiter beyond the limit, at most once per probeInterval.
func (limiter *Limiter) admitProbe() {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	if now := time.Now(); len(limiter.waiters) > 0 && now.Sub(limiter.lastProbeAt) >= probeInterval {
		limiter.lastProbeAt = now
		limiter.admitWaiter(limiter.selectWaiter(func(*Permit) bool { return true }), now)
	}
}

// IsIdle reports whether no transfer has a permit.
func (limiter *Limiter) IsIdle() bool {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	return limiter.activeCount == 0
}

// GetRate returns the bytes per second that the link is known to have. A fast link may have far more.
func (limiter *Limiter) GetRate() float64 {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	return float64(limiter.getLimit()) * TargetBytesPerSecond
}

// GetShare returns the bytes per second that the link is known to have for each active transfer. It
// assumes that the first of a burst will not stay alone.
func (limiter *Limiter) GetShare() float64 {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	transferCount := max(limiter.activeCount, urgentLimitFactor*initialLimit)
	return float64(limiter.getLimit()) * TargetBytesPerSecond / float64(transferCount)
}

// Release ends a transfer that says nothing about the link. It is idempotent.
func (permit *Permit) Release() { permit.Complete(0, 0) }

// ReleaseIfLinkIsIdle takes the rate of all transfers together. If that is below the rate of one transfer that has
// ended since the grant of permit, the peers are slow and not the link. Such transfers must not block the others.
func (permit *Permit) ReleaseIfLinkIsIdle(totalBytesPerSecond float64) {
	if permit == nil || totalBytesPerSecond >= TargetBytesPerSecond {
		return
	}
	permit.limiter.mutex.Lock()
	isPeerSlow := permit.isActive && permit.limiter.lastFastAt.After(permit.grantedAt)
	permit.limiter.mutex.Unlock()
	if isPeerSlow {
		permit.Release()
	}
}

// Complete ends a transfer of byteCount bytes that occupied the link for duration. It has no effect
// after Release.
func (permit *Permit) Complete(byteCount int, duration time.Duration) {
	if permit == nil {
		return
	}
	limiter := permit.limiter
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	if !permit.isActive {
		limiter.removeWaiter(permit)
		return
	}
	now := time.Now()
	limiter.addActiveCount(permit.clientID, -1, now)
	permit.isActive = false
	if byteCount > 0 {
		limiter.adjustLimit(permit, float64(byteCount)/max(duration, time.Millisecond).Seconds(), now)
	}
	limiter.admitWaiters(now)
}

func (limiter *Limiter) getLimit() int {
	return max(cmp.Or(limiter.limit, limiter.InitialLimit, initialLimit), limiter.MinLimit)
}

func (limiter *Limiter) adjustLimit(completed *Permit, bytesPerSecond float64, now time.Time) {
	concurrency := float64(limiter.activeCount + 1)
	if lifetime := now.Sub(completed.grantedAt); lifetime >= time.Millisecond {
		concurrency = (limiter.activeSeconds - completed.activeSecondsAtGrant) / lifetime.Seconds()
	}
	limit := limiter.getLimit()
	supportedCount := int(concurrency * bytesPerSecond / TargetBytesPerSecond)
	switch {
	case bytesPerSecond >= TargetBytesPerSecond:
		limiter.lastFastAt = now
		// Behind a deep FIFO queue the first transfer has the link to itself, so only its own rate is proven.
		provenCount := int(bytesPerSecond / TargetBytesPerSecond)
		limiter.limit = max(limit, min(supportedCount, max(provenCount, limit+1)))
	case limiter.lastFastAt.Before(completed.grantedAt) && concurrency >= min(0.75*float64(limit), minEvidenceCount):
		limiter.limit = min(limit, max(supportedCount, minLimit))
	}
}

func (limiter *Limiter) admitWaiters(now time.Time) {
	for {
		permit := limiter.selectWaiter(limiter.isWithinLimit)
		if permit == nil {
			return
		}
		limiter.admitWaiter(permit, now)
	}
}

func (limiter *Limiter) isWithinLimit(permit *Permit) bool {
	limit := limiter.getLimit()
	if permit.usesReserve {
		limit *= urgentLimitFactor
	}
	if limiter.activeCounts[permit.clientID] == 0 {
		return len(limiter.activeCounts) < limit
	}
	return limiter.activeCount < limit
}

// selectWaiter returns the next to admit among the eligible first waiters of all clients, or nil.
func (limiter *Limiter) selectWaiter(isEligible func(*Permit) bool) (selected *Permit) {
	for _, queue := range limiter.waiters {
		first := queue.GetFirst().Request
		if isEligible(first) && (selected == nil || limiter.hasPrecedence(first, selected)) {
			selected = first
		}
	}
	return selected
}

func (limiter *Limiter) hasPrecedence(permit, other *Permit) bool {
	if permit.isUrgent != other.isUrgent {
		return permit.isUrgent
	}
	return cmp.Or(
		cmp.Compare(limiter.activeCounts[permit.clientID], limiter.activeCounts[other.clientID]),
		cmp.Compare(permit.arrivalIndex, other.arrivalIndex),
	) < 0
}

func (limiter *Limiter) admitWaiter(permit *Permit, now time.Time) {
	limiter.addActiveCount(permit.clientID, 1, now)
	permit.isActive = true
	permit.grantedAt = now
	permit.activeSecondsAtGrant = limiter.activeSeconds
	limiter.waiters[permit.clientID].Admit(permit.waiter)
	limiter.removeWaiter(permit)
}

// removeWaiter also deletes the queue of the client if it is empty. permit need not be waiting.
func (limiter *Limiter) removeWaiter(permit *Permit) {
	queue := limiter.waiters[permit.clientID]
	if queue == nil {
		return
	}
	queue.Remove(permit.waiter)
	if queue.Len() == 0 {
		delete(limiter.waiters, permit.clientID)
	}
}

func (limiter *Limiter) addActiveCount(clientID uint64, delta int, now time.Time) {
	limiter.activeSeconds += float64(limiter.activeCount) * now.Sub(limiter.integratedAt).Seconds()
	limiter.integratedAt = now
	limiter.activeCount += delta
	limiter.activeCounts[clientID] += delta
	if limiter.activeCounts[clientID] == 0 {
		delete(limiter.activeCounts, clientID)
	}
}

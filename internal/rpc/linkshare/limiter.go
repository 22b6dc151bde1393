// Package linkshare bounds the concurrent transfers on one direction of a process's own network link,
// whose rate is unknown. Transfers beyond what the link can carry add no throughput, and slow all
// others toward their timeouts.
package linkshare

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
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
// The zero value is ready for use. It is safe for concurrent use.
type Limiter struct {
	// InitialLimit, if not 0, replaces the default. It is set before the first use.
	InitialLimit int

	mutex sync.Mutex
	// limit is 0 until it first changes.
	limit       int
	activeCount int
	// waiters is in the order of admission.
	waiters []*Permit
	// activeSeconds is the integral of activeCount until integratedAt.
	activeSeconds float64
	integratedAt  time.Time
	lastFastAt    time.Time
	lastProbeAt   time.Time
}

// Permit is the admission of one transfer. A nil Permit is valid and has no effect.
type Permit struct {
	limiter  *Limiter
	isUrgent bool
	granted  chan struct{}

	// The limiter's mutex guards these fields.
	isActive             bool
	grantedAt            time.Time
	activeSecondsAtGrant float64
}

// Acquire waits for a permit until ctx ends. Urgent transfers are admitted before others.
func (limiter *Limiter) Acquire(ctx context.Context, isUrgent bool) (*Permit, error) {
	permit := &Permit{limiter: limiter, isUrgent: isUrgent, granted: make(chan struct{})}
	limiter.mutex.Lock()
	index := len(limiter.waiters)
	for isUrgent && index > 0 && !limiter.waiters[index-1].isUrgent {
		index--
	}
	limiter.waiters = slices.Insert(limiter.waiters, index, permit)
	limiter.admitWaiters(time.Now())
	limiter.mutex.Unlock()

	for {
		select {
		case <-permit.granted:
			return permit, nil
		case <-time.After(probeDelay):
			limiter.admitProbe()
		case <-ctx.Done():
			permit.Release()
			return nil, ctx.Err()
		}
	}
}

// admitProbe admits one waiter beyond the limit, at most once per probeInterval.
func (limiter *Limiter) admitProbe() {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	if now := time.Now(); len(limiter.waiters) > 0 && now.Sub(limiter.lastProbeAt) >= probeInterval {
		limiter.lastProbeAt = now
		limiter.admitFirstWaiter(now)
	}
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
		limiter.waiters = slices.DeleteFunc(limiter.waiters, func(waiter *Permit) bool { return waiter == permit })
		return
	}
	now := time.Now()
	limiter.addActiveCount(-1, now)
	permit.isActive = false
	if byteCount > 0 {
		limiter.adjustLimit(permit, float64(byteCount)/max(duration, time.Millisecond).Seconds(), now)
	}
	limiter.admitWaiters(now)
}

func (limiter *Limiter) getLimit() int {
	return cmp.Or(limiter.limit, limiter.InitialLimit, initialLimit)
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
	for len(limiter.waiters) > 0 {
		limit := limiter.getLimit()
		if limiter.waiters[0].isUrgent {
			limit *= urgentLimitFactor
		}
		if limiter.activeCount >= limit {
			return
		}
		limiter.admitFirstWaiter(now)
	}
}

func (limiter *Limiter) admitFirstWaiter(now time.Time) {
	permit := limiter.waiters[0]
	limiter.waiters[0] = nil
	limiter.waiters = limiter.waiters[1:]
	limiter.addActiveCount(1, now)
	permit.isActive = true
	permit.grantedAt = now
	permit.activeSecondsAtGrant = limiter.activeSeconds
	close(permit.granted)
}

func (limiter *Limiter) addActiveCount(delta int, now time.Time) {
	limiter.activeSeconds += float64(limiter.activeCount) * now.Sub(limiter.integratedAt).Seconds()
	limiter.integratedAt = now
	limiter.activeCount += delta
}

package linkshare

import (
	"context"
	"math"
	"sync/atomic"
)

const (
	// minThrottleLimit keeps the link in use while one transfer waits for a retransmission.
	minThrottleLimit = 3
	// A limit above maxThrottleLimit does not apply. It rises to twice that, so that a few late transfers have no effect.
	maxThrottleLimit = 32
	maxReduction     = 2*maxThrottleLimit - minThrottleLimit
	// A late transfer lowers the limit by latePenalty and any other raises it by 1, so a fifth of them is late.
	latePenalty = 4
)

// Throttle bounds the number of transfers, with their dials, on a link that holds only a few packets. TCP cannot
// send less than one packet per round trip, so more connections than that only drive each other into backoff.
//
// The zero value has no limit. It is safe for concurrent use, and without a limit it writes no shared memory.
type Throttle struct {
	// reduction is the distance of the limit from its maximum.
	reduction atomic.Int64
	lateCount atomic.Int64
	// slots has a lease for each transfer that began under a limit. Its size is the limit.
	slots Window
}

// IsLimiting reports whether transfers must call Acquire.
func (throttle *Throttle) IsLimiting() bool { return throttle.reduction.Load() >= maxThrottleLimit }

// Acquire waits for the admission of one transfer until ctx ends. The caller ends it with Lease.Release.
func (throttle *Throttle) Acquire(ctx context.Context) (Lease, error) {
	if !throttle.IsLimiting() {
		return Lease{}, nil
	}
	return throttle.slots.Acquire(ctx, 1, false)
}

// LowerLimit records a transfer that the link has delayed.
func (throttle *Throttle) LowerLimit() {
	throttle.addReduction(latePenalty)
	if throttle.IsLimiting() {
		throttle.lateCount.Add(1)
	}
}

// GetLateCount returns the number of calls of LowerLimit under a limit.
func (throttle *Throttle) GetLateCount() int64 { return throttle.lateCount.Load() }

// RaiseLimit records a transfer that the link has not delayed.
func (throttle *Throttle) RaiseLimit() {
	if throttle.reduction.Load() > 0 {
		throttle.addReduction(-1)
	}
}

func (throttle *Throttle) addReduction(delta int64) {
	throttle.slots.updateWaiters(func() {
		reduction := min(max(throttle.reduction.Load()+delta, 0), maxReduction)
		throttle.reduction.Store(reduction)
		limit := int64(math.MaxInt64)
		if throttle.IsLimiting() {
			limit = 2*maxThrottleLimit - reduction
		}
		throttle.slots.size.Store(limit)
	})
}

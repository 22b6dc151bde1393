// Package overload bounds the requests that a server executes at one time, so that excess
// load waits in one queue with a known delay, or is refused.
package overload

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/base/fairshare"
)

const (
	// maxWaitingRequests is about the arrivals of 2 s at a saturated coordinator.
	maxWaitingRequests = 1 << 14
	// permitLease is the longest time for which a request holds a permit. One that takes
	// longer is a large or slow transfer, or waits for an outage, and uses little CPU.
	permitLease = time.Second
	// recoveryDuration is the time without a refusal after which an overload has ended.
	recoveryDuration = 5 * time.Second
)

// ErrRefused reports that a request could not obtain a permit in time.
var ErrRefused = errors.New("no permit is free")

// Limits configures a Gate.
type Limits struct {
	PermitCount int
	// BurstTimeout is the longest wait of a refusable request. It should exceed a failover.
	BurstTimeout time.Duration
	// OverloadTimeout replaces BurstTimeout from a refusal until the overload has ended.
	OverloadTimeout time.Duration
}

// Gate lets a burst wait, and refuses a lasting overload after a short wait. It divides its
// permits between the accounts that fairshare.WithAccount names. It is safe for concurrent use.
type Gate struct {
	limits       Limits
	permits      *fairshare.Semaphore
	waitingCount atomic.Int64
	// lastRefusal is nil before the first one.
	lastRefusal atomic.Pointer[time.Time]
}

// NewGate returns a gate whose permits are all free.
func NewGate(limits Limits) *Gate {
	return &Gate{limits: limits, permits: fairshare.NewSemaphore(int64(limits.PermitCount))}
}

// AcquirePermit waits for a permit, and returns the function that releases it. The error
// is that of ctx or, only if isRefusable, one that wraps ErrRefused.
func (gate *Gate) AcquirePermit(ctx context.Context, isRefusable bool) (release func(), err error) {
	permit := gate.permits.TryAcquire(ctx, 1)
	if permit == nil {
		if permit, err = gate.waitForPermit(ctx, isRefusable); err != nil {
			return nil, err
		}
	}
	lease := time.AfterFunc(permitLease, permit.Release)
	return func() {
		if lease.Stop() {
			permit.Release()
		}
	}, nil
}

func (gate *Gate) waitForPermit(ctx context.Context, isRefusable bool) (*fairshare.Grant, error) {
	waitingCount := gate.waitingCount.Add(1)
	defer gate.waitingCount.Add(-1)
	if !isRefusable {
		return gate.permits.Acquire(ctx, 1)
	}
	if waitingCount > maxWaitingRequests {
		return nil, gate.refuseRequest()
	}
	timeout := gate.limits.BurstTimeout
	if last := gate.lastRefusal.Load(); last != nil && time.Since(*last) < recoveryDuration {
		timeout = gate.limits.OverloadTimeout
	}
	waitContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	permit, err := gate.permits.Acquire(waitContext, 1)
	if err != nil && ctx.Err() == nil {
		return nil, gate.refuseRequest()
	}
	return permit, err
}

func (gate *Gate) refuseRequest() error {
	gate.lastRefusal.Store(new(time.Now()))
	return fmt.Errorf("%w: %d requests are executing and %d are waiting",
		ErrRefused, gate.limits.PermitCount, gate.waitingCount.Load())
}

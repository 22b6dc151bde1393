// Package overload bounds the requests that a server executes at one time, so that excess
// load waits in one queue with a known delay, or is refused.
package overload

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"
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

// Gate lets a burst wait in arrival order, and refuses a lasting overload after a short
// wait. It is safe for concurrent use.
type Gate struct {
	limits       Limits
	permits      chan struct{}
	waitingCount atomic.Int64
	// lastRefusal is nil before the first one.
	lastRefusal atomic.Pointer[time.Time]
}

// NewGate returns a gate whose permits are all free.
func NewGate(limits Limits) *Gate {
	return &Gate{limits: limits, permits: make(chan struct{}, limits.PermitCount)}
}

// AcquirePermit waits for a permit, and returns the function that releases it. The error
// is that of ctx or, only if isRefusable, one that wraps ErrRefused.
func (gate *Gate) AcquirePermit(ctx context.Context, isRefusable bool) (release func(), err error) {
	select {
	case gate.permits <- struct{}{}:
	default:
		if err := gate.waitForPermit(ctx, isRefusable); err != nil {
			return nil, err
		}
	}
	lease := time.AfterFunc(permitLease, gate.releasePermit)
	return func() {
		if lease.Stop() {
			gate.releasePermit()
		}
	}, nil
}

func (gate *Gate) waitForPermit(ctx context.Context, isRefusable bool) error {
	waitingCount := gate.waitingCount.Add(1)
	defer gate.waitingCount.Add(-1)
	var expired <-chan time.Time
	if isRefusable {
		if waitingCount > maxWaitingRequests {
			return gate.refuseRequest()
		}
		timeout := gate.limits.BurstTimeout
		if last := gate.lastRefusal.Load(); last != nil && time.Since(*last) < recoveryDuration {
			timeout = gate.limits.OverloadTimeout
		}
		timer := time.NewTimer(timeout)
		defer timer.Stop()
		expired = timer.C
	}
	select {
	case gate.permits <- struct{}{}:
		return nil
	case <-expired:
		return gate.refuseRequest()
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (gate *Gate) releasePermit() { <-gate.permits }

func (gate *Gate) refuseRequest() error {
	gate.lastRefusal.Store(new(time.Now()))
	return fmt.Errorf("%w: %d requests are executing and %d are waiting", ErrRefused, gate.limits.PermitCount, gate.waitingCount.Load())
}

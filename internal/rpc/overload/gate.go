// Package overload bounds the requests that a server executes at one time, so that excess
// load waits in one queue with a known delay, or is refused.
package overload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/base/fairshare"
)

const (
	// maxWaitingRequests is about the arrivals of 2 s at a saturated coordinator. It is divided between the
	// waiting accounts.
	maxWaitingRequests = 1 << 14
	// permitLease is the time after which a request exchanges its permits for long-running ones. It is then a
	// large or slow transfer, or waits for an outage, and uses memory but little CPU.
	permitLease = time.Second
	// longRunningPermitCount bounds those requests. It exceeds the connections of a gateway, and takes about
	// 512 MiB of stacks in a coordinator. A request beyond its account's share keeps its first permits.
	longRunningPermitCount = 1 << 14
	// minTimeoutFraction is the part of Limits.Timeout that a request of the lowest rank waits.
	minTimeoutFraction = 2.0 / 3
	// predictionDuration is the time after a refusal in which the gate predicts timeouts.
	predictionDuration = time.Second
)

// ErrRefused reports that a request could not obtain its permits in time.
var ErrRefused = errors.New("no permit is free")

// Limits configures a Gate.
type Limits struct {
	PermitCount int
	// Timeout is the longest wait of a refusable request. It should exceed a failover.
	Timeout time.Duration
	// KeepsPermits disables permitLease, for permits that stand for memory.
	KeepsPermits bool
	// IsBusy, if set, reports whether the account of ctx waits for processors. Its requests then renew their leases,
	// because more of them would only slow down each other.
	IsBusy func(ctx context.Context) bool
}

// Request describes what a Gate admits.
type Request struct {
	// PermitCount is the request's cost.
	PermitCount int
	// IsRefusable is false for a request that continues an operation. It precedes the others of its account, and
	// those of the accounts that hold as many permits.
	IsRefusable bool
	// Rank is from 0 to 1, and a lower one shortens the timeout. An operation that passes several
	// gates has one random rank, so that overloaded gates all refuse the same operations.
	Rank float64
}

// Gate divides its permits between the accounts that fairshare.WithAccount names. It refuses only a request
// that would wait beyond its timeout, so a past overload does not affect a load that the server can carry.
// Invariant: each admitted request has a grant of permits or of longRunningPermits until its release.
// It is safe for concurrent use.
type Gate struct {
	limits                      Limits
	permits, longRunningPermits *fairshare.Semaphore
	// dequeuedCount counts the requests that were admitted after a wait.
	dequeuedCount atomic.Int64
	// dequeuedPerTimeout is its growth per Limits.Timeout, during the last long wait.
	dequeuedPerTimeout atomic.Int64
	// lastRefusal is nil before the first one.
	lastRefusal atomic.Pointer[time.Time]
}

// NewGate returns a gate whose permits are all free.
func NewGate(limits Limits) *Gate {
	return &Gate{
		limits: limits, permits: fairshare.NewSemaphore(int64(limits.PermitCount)),
		longRunningPermits: fairshare.NewSemaphore(longRunningPermitCount),
	}
}

// AcquirePermit is AdmitRequest for one permit and the highest rank.
func (gate *Gate) AcquirePermit(ctx context.Context, isRefusable bool) (release func(), err error) {
	return gate.AdmitRequest(ctx, Request{PermitCount: 1, IsRefusable: isRefusable, Rank: 1})
}

// AdmitRequest waits for the permits of request, and returns the function that releases them. The error
// is that of fairshare.Semaphore.Acquire or, only for a refusable request, one that wraps ErrRefused.
func (gate *Gate) AdmitRequest(ctx context.Context, request Request) (release func(), err error) {
	grant := gate.permits.TryAcquire(ctx, int64(request.PermitCount))
	if grant == nil {
		if grant, err = gate.waitForPermits(ctx, request); err != nil {
			return nil, err
		}
	}
	if gate.limits.KeepsPermits {
		return grant.Release, nil
	}
	admitted := &admittedRequest{grant: grant}
	admitted.mutex.Lock()
	defer admitted.mutex.Unlock()
	admitted.lease = time.AfterFunc(permitLease, func() {
		if gate.limits.IsBusy != nil && gate.limits.IsBusy(ctx) {
			admitted.renewLease()
			return
		}
		admitted.replaceGrant(gate.longRunningPermits.TryAcquire(ctx, int64(request.PermitCount)))
	})
	return admitted.releaseGrant, nil
}

type admittedRequest struct {
	// mutex guards lease, and grant, which is nil after the release.
	mutex sync.Mutex
	lease *time.Timer
	grant *fairshare.Grant
}

func (admitted *admittedRequest) renewLease() {
	admitted.mutex.Lock()
	defer admitted.mutex.Unlock()
	if admitted.grant != nil {
		admitted.lease.Reset(permitLease)
	}
}

// replaceGrant has no effect for a nil replacement.
func (admitted *admittedRequest) replaceGrant(replacement *fairshare.Grant) {
	admitted.mutex.Lock()
	defer admitted.mutex.Unlock()
	switch {
	case replacement == nil:
	case admitted.grant == nil:
		replacement.Release()
	default:
		admitted.grant.Release()
		admitted.grant = replacement
	}
}

func (admitted *admittedRequest) releaseGrant() {
	admitted.mutex.Lock()
	defer admitted.mutex.Unlock()
	admitted.lease.Stop()
	if admitted.grant != nil {
		admitted.grant.Release()
		admitted.grant = nil
	}
}

func (gate *Gate) waitForPermits(ctx context.Context, request Request) (*fairshare.Grant, error) {
	if !request.IsRefusable {
		return gate.permits.AcquireFirst(ctx, int64(request.PermitCount))
	}
	if err := gate.CheckQueue(ctx, request.Rank); err != nil {
		return nil, err
	}
	timeoutFraction := getTimeoutFraction(request.Rank)
	startedAt := time.Now()
	initialCount := gate.dequeuedCount.Load()
	waitContext, cancel := context.WithTimeout(ctx, time.Duration(timeoutFraction*float64(gate.limits.Timeout)))
	defer cancel()
	grant, err := gate.permits.Acquire(waitContext, int64(request.PermitCount))
	if err == nil {
		gate.dequeuedCount.Add(1)
	}
	if waitedFraction := float64(time.Since(startedAt)) / float64(gate.limits.Timeout); waitedFraction > 0.25 {
		gate.dequeuedPerTimeout.Store(int64(float64(gate.dequeuedCount.Load()-initialCount) / waitedFraction))
	}
	if err != nil && ctx.Err() == nil {
		return nil, gate.refuseRequest()
	}
	return grant, err
}

func getTimeoutFraction(rank float64) float64 {
	return minTimeoutFraction + (1-minTimeoutFraction)*rank
}

// CheckQueue returns an error that wraps ErrRefused if a refusable request of rank would now be refused without a wait.
func (gate *Gate) CheckQueue(ctx context.Context, rank float64) error {
	_, precedingCount := gate.permits.CountWaiters(ctx)
	if float64(precedingCount) > gate.getQueueLimit(rank) {
		return gate.refuseRequest()
	}
	return nil
}

// getQueueLimit returns the number of requests behind which one of rank is refused without a wait. It follows
// the throughput only after a refusal, because that is also low during a failover. The highest rank then counts as
// a random one. Its requests would otherwise keep the queue so long that no operation with several gates passes.
func (gate *Gate) getQueueLimit(rank float64) float64 {
	if last := gate.lastRefusal.Load(); last == nil || time.Since(*last) >= predictionDuration {
		return getTimeoutFraction(rank) * maxWaitingRequests
	}
	if rank == 1 {
		rank = rand.Float64()
	}
	servedCount := min(max(gate.dequeuedPerTimeout.Load(), int64(gate.limits.PermitCount)), maxWaitingRequests)
	return getTimeoutFraction(rank) * float64(servedCount)
}

func (gate *Gate) refuseRequest() error {
	gate.lastRefusal.Store(new(time.Now()))
	return fmt.Errorf("%w: the account has its share of %d permits", ErrRefused, gate.limits.PermitCount)
}

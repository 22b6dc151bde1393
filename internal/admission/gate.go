package admission

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/router"
)

const (
	// RequestsPerProcessor covers the requests that wait for a quorum 80 ms away while
	// the processors are saturated.
	RequestsPerProcessor = 128
	// maxWaitingRequests is about the arrivals of 2 s at full load.
	maxWaitingRequests = 1 << 14
	// burstTimeout outlasts a failover and its backlog, which one second did not.
	burstTimeout = 3 * time.Second
	// overloadTimeout replaces burstTimeout until no request has been refused for recoveryDuration.
	overloadTimeout  = 25 * time.Millisecond
	recoveryDuration = 5 * time.Second
)

// Gate bounds the requests that execute at one time. A burst waits in arrival order, and
// a lasting overload is refused after a short wait. It is safe for concurrent use.
type Gate struct {
	permits      chan struct{}
	waitingCount atomic.Int64
	// lastRefusal is nil before the first one.
	lastRefusal atomic.Pointer[time.Time]
}

// NewGate returns a gate for requestCount requests.
func NewGate(requestCount int) *Gate { return &Gate{permits: make(chan struct{}, requestCount)} }

// AcquirePermit waits for a permit, which the caller must release. If isRefusable, it may
// return an error that wraps router.ErrOverloaded instead.
func (gate *Gate) AcquirePermit(ctx context.Context, isRefusable bool) error {
	select {
	case gate.permits <- struct{}{}:
		return nil
	default:
	}
	waitingCount := gate.waitingCount.Add(1)
	defer gate.waitingCount.Add(-1)
	var expired <-chan time.Time
	if isRefusable {
		if waitingCount > maxWaitingRequests {
			return gate.refuseRequest()
		}
		timeout := burstTimeout
		if last := gate.lastRefusal.Load(); last != nil && time.Since(*last) < recoveryDuration {
			timeout = overloadTimeout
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

// ReleasePermit ends a request that AcquirePermit has admitted.
func (gate *Gate) ReleasePermit() { <-gate.permits }

func (gate *Gate) refuseRequest() error {
	gate.lastRefusal.Store(new(time.Now()))
	return fmt.Errorf("%d requests are executing and %d are waiting: %w", cap(gate.permits), gate.waitingCount.Load(), router.ErrOverloaded)
}

package router

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
)

const (
	// stallInterval is how often a call without an answer asks for a topology poll, unless its
	// coordinator is unresponsive. It then does so every refreshInterval, from its start.
	stallInterval = 200 * time.Millisecond
	// busyRefreshInterval is the lowest interval of the polls for calls whose route answers other calls.
	busyRefreshInterval = time.Second
	// The delay between attempts doubles from minRetryDelay to maxRetryDelay.
	minRetryDelay = 2 * time.Millisecond
	maxRetryDelay = 100 * time.Millisecond
)

// ErrClosed is returned after Close.
var ErrClosed = errors.New("the router is closed")

type outageObserverKey struct{}

// WithOutageObserver returns a context whose calls run reportOutage repeatedly while they wait for a coordinator
// and not for the link: their attempts have failed repeatedly, or the routed coordinator has failed its last poll
// or answers only polls.
// reportOutage may run in another goroutine, but not concurrently for one call, and not after that call returns.
func WithOutageObserver(ctx context.Context, reportOutage func()) context.Context {
	return context.WithValue(ctx, outageObserverKey{}, reportOutage)
}

// ReportOutage runs the observer of ctx, if it has one.
func ReportOutage(ctx context.Context) {
	if reportOutage, hasObserver := ctx.Value(outageObserverKey{}).(func()); hasObserver {
		reportOutage()
	}
}

// Call runs call against the leader of group until it succeeds, fails with an
// error other than rpcerror.ErrUnavailable, or ctx ends. call must be idempotent.
// ErrOverloaded is retried a limited number of times.
// The error after ctx ends wraps both rpcerror.ErrUnavailable and ctx.Err.
func Call[R any](ctx context.Context, router *Router, group ids.GroupID,
	call func(ctx context.Context, connection grpc.ClientConnInterface) (R, error),
) (R, error) {
	return callWithRetry(ctx, router, call, func() (*route, error) { return router.selectLeaderRoute(group) })
}

// selectLeaderRoute requires mutex.
func (router *Router) selectLeaderRoute(group ids.GroupID) (*route, error) {
	if int(group) >= len(router.leaders) || router.leaders[group] == nil {
		return nil, fmt.Errorf("no leader of group %s is known", group)
	}
	return router.leaders[group], nil
}

// CallMethod is Call for one unary method, such as gcpb.GarbageAdminClient.GetStatus,
// of the stub that newStub creates. It hedges the requests that a follower can answer.
func CallMethod[Stub, Request, Response any](ctx context.Context, router *Router, group ids.GroupID,
	newStub func(grpc.ClientConnInterface) Stub,
	method func(Stub, context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (Response, error) {
	call := func(ctx context.Context, connection grpc.ClientConnInterface) (Response, error) {
		return method(newStub(connection), ctx, request)
	}
	if IsFollowerRead(request) {
		return callHedgedRead(ctx, router, group, call)
	}
	return Call(ctx, router, group, call)
}

// CallAny is Call for a request that every current coordinator can answer.
func CallAny[R any](ctx context.Context, router *Router,
	call func(ctx context.Context, connection grpc.ClientConnInterface) (R, error),
) (R, error) {
	return callWithRetry(ctx, router, call, func() (*route, error) {
		if router.anyRoute == nil {
			return nil, errors.New("no coordinator is reachable and current")
		}
		return router.anyRoute, nil
	})
}

// callWithRetry calls selectRoute with the router's mutex held.
func callWithRetry[R any](ctx context.Context, router *Router,
	call func(context.Context, grpc.ClientConnInterface) (R, error), selectRoute func() (*route, error),
) (R, error) {
	var zero R
	for delay := minRetryDelay; ; delay = poll.DoubleDelay(delay, minRetryDelay, maxRetryDelay) {
		router.mutex.RLock()
		selected, err := selectRoute()
		if err != nil && router.pollError != nil {
			err = fmt.Errorf("%w (%s)", err, router.pollError.Error())
		}
		var replaced <-chan struct{}
		hasPolledAll := router.hasPolledAll
		if !hasPolledAll {
			err = cmp.Or(err, errors.New("not every coordinator has been asked for its cluster incarnation yet"))
			replaced = router.updated
		}
		router.mutex.RUnlock()

		if err == nil {
			replaced = selected.ctx.Done()
			var result R
			if result, err = callOnce(ctx, router, selected, call); err == nil {
				router.overloadRetries.recordSuccess()
				return result, nil
			}
			if err = rpcerror.FromStatus(err); errors.Is(err, ErrOverloaded) {
				if err := router.overloadRetries.waitForRetry(ctx, err); err != nil {
					return zero, err
				}
				continue
			}
			if !isTransient(err) {
				return zero, err
			}
		}
		if hasPolledAll && delay == maxRetryDelay {
			ReportOutage(ctx)
		}
		router.requestRefresh()
		select {
		case <-time.After(delay):
		case <-replaced:
			if router.ctx.Err() != nil {
				return zero, ErrClosed
			}
			delay = minRetryDelay // A new leader refuses requests until it has applied an entry.
		case <-router.ctx.Done():
			return zero, ErrClosed
		case <-ctx.Done():
			return zero, fmt.Errorf("%w: %w; last attempt: %s", rpcerror.ErrUnavailable, ctx.Err(), err.Error())
		}
	}
}

// isTransient includes cancellation, which is the result of a replaced route, of
// a leader loop that ended on the server, and of the caller's context ending.
func isTransient(err error) bool {
	code := status.Code(rpcerror.ToStatus(err))
	return errors.Is(err, rpcerror.ErrUnavailable) || code == codes.Canceled || code == codes.DeadlineExceeded
}

func callOnce[R any](ctx context.Context, router *Router, selected *route,
	call func(context.Context, grpc.ClientConnInterface) (R, error),
) (R, error) {
	router.reportSilentEndpoint(ctx, selected.endpoint)
	if selected.isStalled.Load() {
		ReportOutage(ctx)
	}
	attemptContext, cancel := context.WithCancel(ctx)
	var observerMutex sync.Mutex
	defer func() {
		observerMutex.Lock()
		defer observerMutex.Unlock()
		cancel()
	}()
	// A call that is answered within stallInterval costs only this timer.
	startedAt := time.Now()
	watchdogDelay := stallInterval
	if selected.endpoint.isUnresponsive() {
		watchdogDelay = 0
	}
	answerCount := selected.answerCount.Load()
	watchdog := time.AfterFunc(watchdogDelay, func() {
		for {
			previousCount := answerCount
			answerCount = selected.answerCount.Load()
			if answerCount == previousCount {
				router.requestRefresh()
			} else {
				router.requestRefreshAfter(busyRefreshInterval)
			}
			observerMutex.Lock()
			if attemptContext.Err() == nil {
				router.reportSilentEndpoint(ctx, selected.endpoint)
				router.reportStalledCall(ctx, selected, time.Since(startedAt))
			}
			observerMutex.Unlock()
			interval := stallInterval
			if selected.endpoint.isUnresponsive() {
				interval = refreshInterval
			}
			select {
			case <-time.After(interval):
			case <-selected.ctx.Done():
				cancel()
				return
			case <-attemptContext.Done():
				return
			}
		}
	})
	defer watchdog.Stop()
	result, err := call(attemptContext, selected.endpoint.connection)
	if err == nil || !isTransient(rpcerror.FromStatus(err)) {
		selected.endpoint.answers.recordAnswer(startedAt)
		selected.answerCount.Add(1)
		selected.isStalled.CompareAndSwap(true, false)
	}
	return result, err
}

// isUnresponsive reports whether a poll of target has had no answer for stallInterval.
func (target *endpoint) isUnresponsive() bool {
	since := target.unansweredSince.Load()
	return since != nil && time.Since(*since) >= stallInterval
}

// reportStalledCall reports an outage if polls overtake a call that has waited for callDuration. They share its
// link, so the call waits for the coordinator.
func (router *Router) reportStalledCall(ctx context.Context, selected *route, callDuration time.Duration) {
	if callDuration < pollTimeout || selected.endpoint.isUnresponsive() {
		return
	}
	router.mutex.RLock()
	isOvertaken := selected.endpoint.pollLatency < stallInterval
	router.mutex.RUnlock()
	if isOvertaken {
		selected.isStalled.Store(true)
		ReportOutage(ctx)
	}
}

// reportSilentEndpoint reports an outage if target has failed its last poll. A paused or disconnected
// coordinator fails no attempt, so only the polls show it.
func (router *Router) reportSilentEndpoint(ctx context.Context, target *endpoint) {
	if ctx.Value(outageObserverKey{}) == nil {
		return
	}
	router.mutex.RLock()
	isSilent := target.wasPolled && target.answeredName == ""
	router.mutex.RUnlock()
	if isSilent {
		router.requestRefresh() // Otherwise calls that succeed would never correct an outdated poll.
		ReportOutage(ctx)
	}
}

package router

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc/status"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/proto/clusterpb"
)

const (
	// The time between consecutive topology polls of a coordinator grows by a quarter
	// from minRefreshInterval, so that a quick election is seen soon, to refreshInterval.
	minRefreshInterval = 8 * time.Millisecond
	refreshInterval    = 50 * time.Millisecond
	// pollTimeout is the time without a response after which a coordinator counts as unreachable.
	// On a slow link it grows to pollLatencyFactor times the latency, up to maxPollTimeout.
	pollTimeout       = 2 * time.Second
	pollLatencyFactor = 3
	maxPollTimeout    = 15 * time.Second
	// On a slow link, the polls that stalled calls request would displace those calls. So a poll is followed by a
	// pause of pollPauseFactor times its latency above refreshInterval, up to pollTimeout.
	pollPauseFactor = 8
)

func (router *Router) requestRefresh() {
	select {
	case router.refreshRequests <- struct{}{}:
	default:
	}
}

// requestRefreshAfter has no effect until interval has passed since the last polls began.
func (router *Router) requestRefreshAfter(interval time.Duration) {
	router.mutex.RLock()
	defer router.mutex.RUnlock()
	if time.Since(router.lastRefreshTime) >= interval {
		router.requestRefresh()
	}
}

// runRefreshLoop polls the coordinators independently, so that a frozen one does
// not delay the answers of the others.
func (router *Router) runRefreshLoop() {
	for interval := minRefreshInterval; ; interval = min(interval+interval/4, refreshInterval) {
		idleSince := time.Now()
		select {
		case <-router.refreshRequests:
		case <-router.ctx.Done():
			return
		}
		if time.Since(idleSince) > maxRetryDelay {
			interval = minRefreshInterval
		}
		router.openListedEndpoints()
		router.mutex.Lock()
		router.lastRefreshTime = time.Now()
		for _, target := range router.endpoints {
			if !target.isPolling {
				target.isPolling = true
				timeout := pollTimeout // Calls wait for the first poll of every coordinator.
				if target.wasPolled {
					timeout = router.getPollTimeout(maxPollTimeout)
				}
				router.goroutines.Go(func() {
					router.pollEndpoint(router.ctx, target, timeout)
					_ = poll.SleepFor(router.ctx, router.getPollPause()) // It fails only after Close.
					router.mutex.Lock()
					target.isPolling = false
					router.mutex.Unlock()
				})
			}
		}
		router.mutex.Unlock()
		select {
		case <-time.After(interval):
		case <-router.ctx.Done():
			return
		}
	}
}

// findLinkLatency requires mutex. It follows the fastest coordinator, because only a delay of all shows a slow
// link. The latency is unknown if none has answered its last poll.
func (router *Router) findLinkLatency() (latency time.Duration, isKnown bool) {
	for _, target := range router.endpoints {
		if target.answeredName != "" && (!isKnown || target.pollLatency < latency) {
			latency = target.pollLatency
			isKnown = true
		}
	}
	return latency, isKnown
}

// getPollTimeout requires mutex. It returns fallback if the link's latency is unknown.
func (router *Router) getPollTimeout(fallback time.Duration) time.Duration {
	latency, isKnown := router.findLinkLatency()
	if !isKnown {
		return fallback
	}
	return min(max(pollLatencyFactor*latency, pollTimeout), maxPollTimeout)
}

// getPollPause returns the time between the end of a poll and the next poll of the same coordinator.
func (router *Router) getPollPause() time.Duration {
	if !router.pausesPolls {
		return 0
	}
	router.mutex.RLock()
	defer router.mutex.RUnlock()
	latency, _ := router.findLinkLatency()
	return min(pollPauseFactor*max(latency-refreshInterval, 0), pollTimeout)
}

// pollEndpoint updates the routes from the answer of target, which is nil after a failure.
func (router *Router) pollEndpoint(
	ctx context.Context, target *endpoint, timeout time.Duration,
) *clusterpb.GetTopologyResponse {
	startedAt := time.Now()
	target.unansweredSince.CompareAndSwap(nil, &startedAt)
	pollContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	answer, err := clusterpb.NewTopologyClient(target.connection).GetTopology(
		pollContext, &clusterpb.GetTopologyRequest{},
	)
	if err == nil {
		target.unansweredSince.Store(nil)
		target.answers.recordAnswer(startedAt)
	}

	router.mutex.Lock()
	defer router.mutex.Unlock()
	if ctx.Err() != nil || router.ctx.Err() != nil {
		return nil
	}
	target.wasPolled = true
	target.pollLatency = time.Since(startedAt)
	if err == nil {
		err = router.observeIncarnation(answer)
	}
	target.answeredName = answer.GetName()
	target.isCurrent = answer.GetCurrent()
	target.groups = answer.GetGroups()
	target.isDemoted = answer.GetDemoted()
	if err != nil {
		router.pollError = fmt.Errorf("coordinator %s: %s", target.address, status.Convert(err).Message())
	} else {
		router.updateMembers(answer)
		router.updateLeaders(target, answer)
	}
	router.updateAnyRoute()
	router.hasPolledAll = router.hasPolledAll || router.isEveryEndpointPolled()
	close(router.updated)
	router.updated = make(chan struct{})
	return answer
}

// isEveryEndpointPolled requires mutex.
func (router *Router) isEveryEndpointPolled() bool {
	for _, target := range router.endpoints {
		if !target.wasPolled {
			return false
		}
	}
	return true
}

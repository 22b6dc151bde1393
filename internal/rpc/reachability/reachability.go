// Package reachability tells the coordinators to which of them a gateway or a worker has a bad link,
// so that they move their leaderships to the others.
package reachability

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/base/latency"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/proto/clusterpb"
)

const (
	reportInterval = 250 * time.Millisecond
	// A call has failed once another link has completed failureCallCount calls since its start. That takes 2 s in an idle
	// process. The caller's own load delays all its links, and so lengthens this timeout in proportion.
	failureCallCount = 8
	// reportTimeout only bounds a call that no other link overtakes.
	reportTimeout = time.Minute
	// delayTolerance is passed to latency.IsOutlier. A report shares its connection with requests, so
	// this is higher than the tolerance between coordinators.
	delayTolerance = 50 * time.Millisecond
)

// Coordinators is implemented by router.Router.
type Coordinators interface {
	ListMembers() []string
	GetConnection(ctx context.Context, name string) (grpc.ClientConnInterface, error)
}

// Scope selects the links that a caller reports as bad.
type Scope int

const (
	// FailedLinks suits a worker. Its own load delays its calls unevenly, and a delay costs repair little.
	FailedLinks Scope = iota + 1
	// FailedAndSlowLinks suits a gateway, whose customers wait for each call.
	FailedAndSlowLinks
)

// link is the state of the calls to one coordinator, of which one is in progress at a time.
type link struct {
	latency.Link
	// callStart is zero between calls.
	callStart         time.Time
	cancelCall        context.CancelFunc
	hasLastCallFailed bool
	// coordinatorDelay is the last clusterpb.ReportLinksResponse.own_delay_nanos.
	coordinatorDelay time.Duration
	// recentCallStarts has the start times of the last answered calls, oldest first.
	recentCallStarts [failureCallCount]time.Time
}

type reporter struct {
	coordinators Coordinators
	scope        Scope
	startTime    time.Time

	// mutex guards links and its elements.
	mutex sync.Mutex
	links map[string]*link
}

// ReportLinks measures the link to every coordinator, and reports the bad ones to all, until ctx ends.
func ReportLinks(ctx context.Context, coordinators Coordinators, scope Scope) {
	r := &reporter{coordinators: coordinators, scope: scope, startTime: time.Now(), links: map[string]*link{}}
	var calls sync.WaitGroup
	defer calls.Wait()
	poll.RunAtEachTick(ctx, reportInterval, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.sampleLinks()
		request := &clusterpb.ReportLinksRequest{UnreachableCoordinators: r.listBadLinks()}
		for name, measured := range r.links {
			if r.isOvertaken(measured) {
				measured.cancelCall() // Only a new call can show that the link works again.
			}
			if measured.callStart.IsZero() {
				callContext, cancel := context.WithTimeout(ctx, reportTimeout)
				measured.callStart = time.Now()
				measured.cancelCall = cancel
				calls.Go(func() {
					defer cancel()
					response, err := r.sendReport(callContext, name, request)
					r.recordCall(measured, response, err)
				})
			}
		}
	})
}

func (r *reporter) sampleLinks() {
	names := r.coordinators.ListMembers()
	maps.DeleteFunc(r.links, func(name string, _ *link) bool { return !slices.Contains(names, name) })
	for _, name := range names {
		if r.links[name] == nil {
			r.links[name] = &link{}
		}
		var pendingAge time.Duration
		if callStart := r.links[name].callStart; !callStart.IsZero() {
			pendingAge = time.Since(callStart)
		}
		r.links[name].TakeSample(time.Since(r.startTime), pendingAge)
	}
}

// hasFailed reports whether the last call of measured returned an error, or the present one has been overtaken.
func (r *reporter) hasFailed(measured *link) bool {
	return measured.hasLastCallFailed || r.isOvertaken(measured)
}

// isOvertaken reports whether another link has completed failureCallCount calls during the present call of measured.
func (r *reporter) isOvertaken(measured *link) bool {
	for _, other := range r.links {
		if !measured.callStart.IsZero() && !other.recentCallStarts[0].Before(measured.callStart) {
			return true
		}
	}
	return false
}

// listBadLinks finds no slow link while only two coordinators answer. The slower one may be overloaded,
// and the other could not carry the load of both. Nor is a link slow if its coordinator is about as slow for the
// other coordinators, since they evaluate that, or if most links are delayed, which is the caller's fault.
func (r *reporter) listBadLinks() (names []string) {
	var delays []time.Duration
	for _, measured := range r.links {
		if !r.hasFailed(measured) {
			delays = append(delays, measured.GetBaselineDelay())
		}
	}
	if len(delays) == 0 {
		return nil
	}
	typicalDelay := latency.FindUpperMedian(delays)
	reportsSlowLinks := r.scope == FailedAndSlowLinks && typicalDelay <= delayTolerance
	for name, measured := range r.links {
		isSlow := latency.IsOutlier(measured.GetExcessDelay(), max(typicalDelay, measured.coordinatorDelay), delayTolerance)
		if r.hasFailed(measured) || (isSlow && reportsSlowLinks) {
			names = append(names, name)
		}
	}
	return names
}

func (r *reporter) sendReport(ctx context.Context, name string, request *clusterpb.ReportLinksRequest,
) (*clusterpb.ReportLinksResponse, error) {
	connection, err := r.coordinators.GetConnection(ctx, name)
	if err != nil {
		return nil, err
	}
	return clusterpb.NewReachabilityClient(connection).ReportLinks(ctx, request)
}

func (r *reporter) recordCall(measured *link, response *clusterpb.ReportLinksResponse, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil {
		measured.RecordRoundTrip(time.Since(measured.callStart))
		measured.coordinatorDelay = time.Duration(response.GetOwnDelayNanos())
		copy(measured.recentCallStarts[:], measured.recentCallStarts[1:])
		measured.recentCallStarts[failureCallCount-1] = measured.callStart
	}
	measured.hasLastCallFailed = err != nil
	measured.callStart = time.Time{}
}

package router

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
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

// CoordinatorState is the result of polling one coordinator.
type CoordinatorState string

// The coordinator states.
const (
	// StateOnline means that the coordinator has recovered and follows a leader.
	StateOnline CoordinatorState = "online"
	// StatePassive means that it answers polls but is recovering or has no leader.
	StatePassive CoordinatorState = "passive"
	// StateUnreachable means that it did not answer within pollTimeout.
	StateUnreachable CoordinatorState = "unreachable"
)

// Coordinator is one row of Topology.
type Coordinator struct {
	Name         string           `json:"name"`
	Address      string           `json:"address"`
	State        CoordinatorState `json:"state"`
	LeadsControl bool             `json:"leads_control"`
	ShardsLed    int              `json:"shards_led"`
}

// Topology is the state of the coordinators as they report it.
type Topology struct {
	// Coordinators is ordered by name.
	Coordinators []Coordinator
	// Leaders is indexed by group ID, and has "" for a group without a reachable leader.
	Leaders []string
}

// GetShardCount returns the number of shards, which never changes.
func (router *Router) GetShardCount(ctx context.Context) (int, error) {
	for {
		router.mutex.RLock()
		groupCount := len(router.leaders)
		updated := router.updated
		pollError := router.pollError
		router.mutex.RUnlock()
		if groupCount > 0 {
			return groupCount - 1, nil
		}
		router.requestRefresh()
		select {
		case <-updated:
		case <-time.After(refreshInterval): // runRefreshLoop skips a coordinator whose last poll is still returning.
		case <-router.ctx.Done():
			return 0, ErrClosed
		case <-ctx.Done():
			return 0, fmt.Errorf("no coordinator answered (%v): %w: %w",
				pollError, rpcerror.ErrUnavailable, ctx.Err()) //nolint:errorlint // pollError may be nil.
		}
	}
}

// GetTopology polls every coordinator. It takes at most one poll timeout once one has answered.
func (router *Router) GetTopology(ctx context.Context) (Topology, error) {
	shardCount, err := router.GetShardCount(ctx)
	if err != nil {
		return Topology{}, err
	}
	var topology Topology
	var answers []*clusterpb.GetTopologyResponse
	var polls sync.WaitGroup
	router.mutex.RLock()
	timeout := router.getPollTimeout(pollTimeout)
	answers = make([]*clusterpb.GetTopologyResponse, len(router.members))
	for index, name := range slices.Sorted(maps.Keys(router.members)) {
		address := router.members[name]
		topology.Coordinators = append(
			topology.Coordinators, Coordinator{Name: name, Address: address, State: StateUnreachable},
		)
		if target, found := router.endpoints[address]; found {
			polls.Go(func() { answers[index] = router.pollEndpoint(ctx, target, timeout) })
		}
	}
	router.mutex.RUnlock()
	polls.Wait()
	if slices.Contains(answers, nil) {
		router.requestRefresh() // The members may have moved, which only a seed address can tell the next call.
	}

	topology.Leaders = make([]string, shardCount+1)
	terms := make([]uint64, shardCount+1)
	for _, answer := range answers {
		for group, leadership := range answer.GetGroups() {
			if group < len(terms) && leadership.GetLeader() == answer.GetName() &&
				leadership.GetTerm() >= terms[group] {
				topology.Leaders[group] = leadership.GetLeader()
				terms[group] = leadership.GetTerm()
			}
		}
	}
	for index, answer := range answers {
		coordinator := &topology.Coordinators[index]
		if answer.GetCurrent() {
			coordinator.State = StateOnline
		} else if answer != nil {
			coordinator.State = StatePassive
		}
		coordinator.LeadsControl = topology.Leaders[ids.ControlGroup] == coordinator.Name
		for _, leader := range topology.Leaders[1:] {
			if leader == coordinator.Name {
				coordinator.ShardsLed++
			}
		}
	}
	return topology, nil
}

// GetConnection returns the connection to the coordinator name, for a request that
// concerns that process itself. Calls on it are not retried.
func (router *Router) GetConnection(ctx context.Context, name string) (grpc.ClientConnInterface, error) {
	if _, err := router.GetShardCount(ctx); err != nil {
		return nil, err
	}
	router.mutex.RLock()
	defer router.mutex.RUnlock()
	target, found := router.endpoints[router.members[name]]
	if !found {
		router.requestRefresh() // No failed call does that for a new member that leads no group.
		return nil, fmt.Errorf("unknown coordinator %q, expected one of %s",
			name, strings.Join(slices.Sorted(maps.Keys(router.members)), ", "))
	}
	return target.connection, nil
}

func (router *Router) requestRefresh() {
	select {
	case router.refreshRequests <- struct{}{}:
	default:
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

// observeIncarnation requires mutex. It discards the routes if answer starts a new cluster
// incarnation, and removes the claims from an answer of a superseded one.
func (router *Router) observeIncarnation(answer *clusterpb.GetTopologyResponse) error {
	answerIncarnation := ids.Incarnation(answer.GetIncarnation())
	if err := router.incarnations.Observe(answerIncarnation); err != nil {
		answer.Current = false
		answer.Groups = nil
		answer.Members = nil
		return err
	}
	if answerIncarnation == router.routedIncarnation {
		return nil
	}
	router.routedIncarnation = answerIncarnation
	router.members = nil
	for group := range router.leaders {
		router.replaceRoute(&router.leaders[group], nil, 0)
	}
	for _, target := range router.endpoints {
		target.isCurrent = false
		target.groups = nil
	}
	return nil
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

// updateMembers requires mutex. Only a current coordinator may replace a known member list.
func (router *Router) updateMembers(answer *clusterpb.GetTopologyResponse) {
	if len(answer.GetMembers()) == 0 || (router.members != nil && !answer.GetCurrent()) {
		return
	}
	members := map[string]string{}
	addresses := slices.Concat(router.seedAddresses, router.listedAddresses)
	for _, member := range answer.GetMembers() {
		address := router.selectAddress(member)
		if err := router.openEndpoint(address); err != nil {
			router.pollError = err
			continue
		}
		members[member.GetName()] = address
		addresses = append(addresses, address)
	}
	router.members = members
	router.hasCurrentMembers = answer.GetCurrent()
	for address, target := range router.endpoints {
		if !slices.Contains(addresses, address) {
			delete(router.endpoints, address)
			_ = target.connection.Close() // Calls in progress are canceled and retried.
		}
	}
}

// selectAddress requires mutex. It keeps the known address of member until a poll fails there. Coordinators
// may have different addresses for one member, and each change cancels the calls in progress.
func (router *Router) selectAddress(member *clusterpb.Member) string {
	known := router.endpoints[router.members[member.GetName()]]
	if known == nil {
		return member.GetAddress()
	}
	if known.answeredName == member.GetName() || !known.wasPolled && router.hasCurrentMembers {
		return known.address
	}
	return member.GetAddress()
}

// updateLeaders requires mutex. A claim replaces a route if its term is at least as
// high, or if the routed coordinator is not current: terms start again in a
// restored cluster.
func (router *Router) updateLeaders(source *endpoint, answer *clusterpb.GetTopologyResponse) {
	if len(router.leaders) == 0 && len(answer.GetGroups()) > 1 {
		router.leaders = make([]*route, len(answer.GetGroups()))
	}
	for group, leadership := range answer.GetGroups()[:min(len(answer.GetGroups()), len(router.leaders))] {
		leader := router.endpoints[router.members[leadership.GetLeader()]]
		if leader == nil {
			continue
		}
		previous := router.leaders[group]
		if previous == nil || leadership.GetTerm() >= previous.term || previous.endpoint == source ||
			!previous.endpoint.isCurrent {
			router.replaceRoute(&router.leaders[group], leader, leadership.GetTerm())
		}
	}
}

// updateAnyRoute requires mutex.
func (router *Router) updateAnyRoute() {
	var best *endpoint
	for _, candidate := range router.endpoints {
		if candidate.isCurrent && (best == nil || candidate.isPreferredTo(best)) {
			best = candidate
		}
	}
	router.replaceRoute(&router.anyRoute, best, 0)
}

func (target *endpoint) isPreferredTo(other *endpoint) bool {
	if target.isDemoted != other.isDemoted {
		return other.isDemoted
	}
	return target.rank < other.rank
}

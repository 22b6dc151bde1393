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

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/clusterpb"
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

package controlapi

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// leaderCallTimeout bounds a call from this coordinator to the control leader.
const leaderCallTimeout = 5 * time.Second

// replica gives handlers on any coordinator bounded-staleness reads, linearizable
// reads and writes of the control state. Its errors are never
// replication.NotLeaderError, which would misdirect the caller of a shard's leader.
type replica struct {
	state  *control.State
	group  replication.Group
	router *router.Router
	// isOverridePending is Config.IsOverridePending.
	isOverridePending func() bool

	// confirmedAt is the start of the last successful round, or nil. The state has every command
	// that was committed before it.
	confirmedAt        atomic.Pointer[time.Time]
	hasLastRoundFailed atomic.Bool

	// roundMutex is held while a round runs; mutex guards nextRound.
	roundMutex sync.Mutex
	mutex      sync.Mutex
	nextRound  *synchronizeRound
}

type synchronizeRound struct {
	done chan struct{}
	err  error
}

// readAtLeader returns nil once the state is linearizable, and
// replication.NotLeaderError on a follower.
func (replica *replica) readAtLeader(ctx context.Context) error {
	return replication.ConfirmLeadership(ctx, replica.group)
}

// synchronize returns nil once the state has every command that was acknowledged
// before the call. Concurrent callers share the next round, so invalid credentials
// cause at most one call to the leader at a time.
func (replica *replica) synchronize(ctx context.Context) error {
	replica.mutex.Lock()
	round := replica.nextRound
	if round == nil {
		round = &synchronizeRound{done: make(chan struct{})}
		replica.nextRound = round
		go replica.runRound(round) // Ends within twice leaderCallTimeout.
	}
	replica.mutex.Unlock()
	select {
	case <-round.done:
		return round.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (replica *replica) runRound(round *synchronizeRound) {
	defer close(round.done)
	replica.roundMutex.Lock()
	defer replica.roundMutex.Unlock()
	replica.mutex.Lock()
	replica.nextRound = nil
	replica.mutex.Unlock()

	startedAt := time.Now()
	round.err = replica.catchUpWithLeader()
	replica.hasLastRoundFailed.Store(round.err != nil)
	if round.err == nil && replica.checkFollowsLeader() == nil {
		replica.confirmedAt.Store(&startedAt)
	}
}

func (replica *replica) catchUpWithLeader() error {
	ctx, cancel := context.WithTimeout(context.Background(), leaderCallTimeout)
	defer cancel()
	if replica.group.CheckLeader() == nil && replica.readAtLeader(ctx) == nil {
		return nil
	}
	response, err := callPeer(
		ctx, replica.router, controlpb.ControlPeerClient.GetReadIndex, &controlpb.GetReadIndexRequest{},
	)
	if err == nil {
		err = replica.state.WaitForIndex(ctx, response.AppliedIndex)
	}
	if err != nil {
		return fmt.Errorf("catch up with the control leader: %s: %w", err.Error(), rpcerror.ErrUnavailable)
	}
	return nil
}

// confirmDenial returns nil if check does. Otherwise the denial may be the result of
// replication lag, so it synchronizes and returns the result of a second check.
func (replica *replica) confirmDenial(ctx context.Context, check func() error) error {
	if err := replica.limitStaleness(ctx, maxStaleness); err != nil || check() == nil {
		return err
	}
	if err := replica.synchronize(ctx); err != nil {
		return err
	}
	return check()
}

// proposeCommand replicates an idempotent command through the leader, and returns once the
// local state reflects it.
func (replica *replica) proposeCommand(ctx context.Context, command *controlpb.Command) error {
	ctx, cancel := context.WithTimeout(ctx, leaderCallTimeout)
	defer cancel()
	if replica.group.CheckLeader() == nil {
		_, err := control.ProposeCore(ctx, replica.group, command)
		if err == nil || replica.group.CheckLeader() == nil {
			return err
		}
	}
	response, err := callPeer(ctx, replica.router, controlpb.ControlPeerClient.ForwardCommand, command)
	if err != nil {
		return err
	}
	return replica.state.WaitForIndex(ctx, response.AppliedIndex)
}

// callPeer calls a method of the ControlPeer service at the control leader.
func callPeer[Request, Response any](
	ctx context.Context,
	coordinators *router.Router,
	method func(controlpb.ControlPeerClient, context.Context, Request, ...grpc.CallOption) (Response, error),
	request Request,
) (Response, error) {
	return router.CallMethod(ctx, coordinators, ids.ControlGroup, controlpb.NewControlPeerClient, method, request)
}

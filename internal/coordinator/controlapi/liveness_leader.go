package controlapi

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/coordinator/control/liveness"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/rpc/dialback"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// evaluationInterval is the resolution of failure detection. It also limits liveness
// to 5 fleet epochs a second, and is below a third of the smallest offline timeout.
const evaluationInterval = 200 * time.Millisecond

// maxProbeDialTimeout bounds the delay that a round under a long node.offline_timeout causes
// after the timeout is lowered. It is twice the value at default settings.
const maxProbeDialTimeout = 12 * time.Second

// livenessLeader turns heartbeats into replicated facts while this coordinator leads.
type livenessLeader struct {
	replica *replica
	dial    dialback.Func
	logger  *slog.Logger
	hooks   *NodeHooks
	// term is nil on a follower.
	term atomic.Pointer[livenessTerm]
	// suspects is the last list of any leader, or nil. The next term on this coordinator continues their timeouts.
	suspects atomic.Pointer[suspectList]
}

type suspectList struct {
	receivedAt time.Time
	aliases    []uint32
}

// livenessTerm is the soft state of one term.
type livenessTerm struct {
	startedAt time.Time
	probes    *probeExchange

	mutex   sync.Mutex
	tracker liveness.Tracker
	// leaseExpiresAt is the end of the fleet lease, in the time of tracker.
	leaseExpiresAt time.Duration
}

// withTracker calls visit with exclusive access and the current time of the term.
func (term *livenessTerm) withTracker(visit func(tracker *liveness.Tracker, now time.Duration)) {
	term.mutex.Lock()
	defer term.mutex.Unlock()
	visit(&term.tracker, time.Since(term.startedAt))
}

func (leader *livenessLeader) getTerm() (*livenessTerm, error) {
	if err := leader.replica.group.CheckLeader(); err != nil {
		return nil, err
	}
	if term := leader.term.Load(); term != nil {
		return term, nil
	}
	return nil, fmt.Errorf("the control leader has not started its liveness loop: %w", rpcerror.ErrUnavailable)
}

func (leader *livenessLeader) recordHeartbeats(
	batch *controlpb.ForwardHeartbeatsRequest,
) (*controlpb.ForwardHeartbeatsResponse, error) {
	term, err := leader.getTerm()
	if err != nil {
		return nil, err
	}
	count := len(batch.Aliases)
	if len(batch.FreeBytes) != count || len(batch.UsedBytes) != count || len(batch.InstanceIds) != count ||
		len(batch.TrashBytes) != count || len(batch.OmitsIncarnation) != count {
		return nil, fmt.Errorf("heartbeat batch has arrays of different lengths, expected %d each: %w",
			count, rpcerror.ErrInvalidArgument)
	}
	view, _ := leader.replica.state.GetView()
	response := &controlpb.ForwardHeartbeatsResponse{DuplicateInstances: map[uint32]uint64{}}
	term.withTracker(func(tracker *liveness.Tracker, now time.Duration) {
		response.FleetLeaseNanos = new(int64(max(term.leaseExpiresAt-now, 0)))
		for _, alias := range batch.AcceptedOrderAliases {
			if view.Nodes.GetNode(ids.NodeAlias(alias)) != nil {
				tracker.RecordAcceptedOrder(ids.NodeAlias(alias), now-getProbeTimeout(view.Settings), now)
			}
		}
		if batch.ListsSuspects {
			response.SuspectAliases = tracker.ListSuspects(view, now)
		}
		for index, alias := range batch.Aliases {
			if view.Nodes.GetNode(ids.NodeAlias(alias)) == nil {
				continue
			}
			heartbeat := liveness.Heartbeat{
				Alias: ids.NodeAlias(alias), InstanceID: batch.InstanceIds[index],
				FreeBytes: batch.FreeBytes[index], UsedBytes: batch.UsedBytes[index], TrashBytes: batch.TrashBytes[index],
				OmitsIncarnation: batch.OmitsIncarnation[index],
			}
			if index < len(batch.KnownFleetSizes) {
				heartbeat.KnownFleetSize = batch.KnownFleetSizes[index]
			}
			if instance, isDuplicated := tracker.RecordHeartbeat(heartbeat, view.Settings, now); isDuplicated {
				response.DuplicateInstances[alias] = instance
			}
		}
	})
	return response, nil
}

func (leader *livenessLeader) newTerm() *livenessTerm {
	term := &livenessTerm{startedAt: time.Now(), probes: newProbeExchange()}
	view, _ := leader.replica.state.GetView()
	suspects := leader.suspects.Load()
	if suspects != nil && time.Since(suspects.receivedAt) < settings.NodeOfflineTimeout.Get(view.Settings) {
		term.tracker.InheritSuspects(suspects.aliases, view)
	}
	return term
}

func (leader *livenessLeader) runTerm(ctx context.Context) {
	term := leader.newTerm()
	leader.term.Store(term)
	defer leader.term.Store(nil)
	var (
		probes    sync.WaitGroup
		isProbing atomic.Bool
	)
	defer probes.Wait()
	state, group := leader.replica.state, leader.replica.group
	outages := liveness.NewOutageMonitor(group.GetTime())
	var spaces liveness.SpaceMonitor
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))

	poll.RunNowAndAtEachTick(ctx, evaluationInterval, func() {
		view, _ := state.GetView()
		var update *controlpb.UpdateLiveness
		var sample []uint32
		term.withTracker(func(tracker *liveness.Tracker, now time.Duration) {
			update, sample = tracker.Evaluate(view, now, random)
			term.leaseExpiresAt = now + tracker.GetFleetLease(view, now)
			spaces.AddUpdates(update, view, tracker, now)
		})
		if len(sample) > 0 && isProbing.CompareAndSwap(false, true) {
			probes.Go(func() {
				defer isProbing.Store(false)
				leader.probeSample(ctx, term, view, sample)
			})
		}
		outages.AddTransitions(update, view, state.GetNode, group.GetTime())
		if isAllowed := leader.hooks.AllowsDisqualification; isAllowed != nil && !isAllowed() {
			update.Disqualified = nil
		}
		if isUnexpired := leader.hooks.HasUnexpiredAbsence; isUnexpired != nil {
			update.Disqualified = slices.DeleteFunc(update.Disqualified, func(alias uint32) bool {
				return isUnexpired(ids.NodeAlias(alias))
			})
		}
		if proto.Size(update) > 0 {
			leader.proposeUpdate(ctx, update)
		}
	})
}

// proposeUpdate does not retry: the next evaluation derives the transitions again.
func (leader *livenessLeader) proposeUpdate(ctx context.Context, update *controlpb.UpdateLiveness) {
	command := &controlpb.Command{Operation: &controlpb.Command_UpdateLiveness{UpdateLiveness: update}}
	if _, err := control.ProposeCore(ctx, leader.replica.group, command); err != nil {
		leader.logger.Debug("liveness update was not replicated", "error", err)
	} else if len(update.Online)+len(update.Offline)+len(update.Disqualified) > 0 {
		leader.logger.Info(
			"node liveness changed",
			"online_count",
			len(update.Online),
			"offline_count",
			len(update.Offline),
			"disqualified_count",
			len(update.Disqualified),
		)
	}
}

// probeSample has the workers and this coordinator dial sample. The coordinator's own
// result decides alone if no worker reports within the round.
func (leader *livenessLeader) probeSample(ctx context.Context, term *livenessTerm, view fleet.View, sample []uint32) {
	dialTimeout := getProbeDialTimeout(view.Settings)
	roundContext, cancelRound := context.WithTimeout(ctx, dialTimeout*3/2)
	defer cancelRound()
	dialContext, cancelDials := context.WithTimeout(ctx, dialTimeout)
	defer cancelDials()

	term.probes.startRound(sample, dialTimeout)
	reachable := dialback.ListReachable(dialContext, leader.dial, view, sample)
	<-roundContext.Done()
	reachable = append(reachable, term.probes.finishRound()...)
	term.withTracker(func(tracker *liveness.Tracker, now time.Duration) {
		tracker.RecordProbe(sample, reachable, view.Settings, now)
		leader.logger.Warn("over a third of the online nodes are silent",
			"sample_size", len(sample), "most_are_reachable", tracker.IsMassTimeoutContradicted())
	})
}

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

	"github.com/nimbara/nimbara/internal/base/bootclock"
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
	// idleTimes is the last list of any leader, or nil. The next term on this coordinator continues its timeouts.
	idleTimes atomic.Pointer[receivedIdleTimes]
}

type receivedIdleTimes struct {
	liveness.IdleTimes
	receivedAt time.Time
}

// livenessTerm is the soft state of one term.
type livenessTerm struct {
	// id is controlpb.TermTime.TermId.
	id uint64
	// startedAt is a time of bootclock, so that no lease outlasts a suspension of the machine.
	startedAt time.Time
	probes    *probeExchange
	// Only updateLeaseFleet uses fleetChange.
	fleetChange fleetChange

	mutex   sync.Mutex
	tracker liveness.Tracker
	lease   termLease
}

// withTracker calls visit with exclusive access and the current time of the term.
func (term *livenessTerm) withTracker(visit func(tracker *liveness.Tracker, now time.Duration)) {
	term.mutex.Lock()
	defer term.mutex.Unlock()
	visit(&term.tracker, bootclock.Now().Sub(term.startedAt))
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
	if err := validateBatch(batch); err != nil {
		return nil, err
	}
	view, _ := leader.replica.state.GetView()
	response := &controlpb.ForwardHeartbeatsResponse{}
	term.withTracker(func(tracker *liveness.Tracker, now time.Duration) {
		response.AnsweredAt = &controlpb.TermTime{TermId: term.id, Nanos: int64(now)}
		response.FleetLeaseNanos = new(int64(term.lease.getRemaining(view.Settings, now)))
		switch sentAt := batch.SentAt; {
		case sentAt == nil:
			response.DuplicateInstances = recordBatch(tracker, batch, 0, view, now)
		case sentAt.TermId == term.id:
			response.DuplicateInstances = recordBatch(tracker, batch, max(now-time.Duration(sentAt.Nanos), 0), view, now)
		}
		if batch.ListsSuspects {
			idleTimes := tracker.ListIdleTimes(view, now)
			response.IdleAliases = idleTimes.Aliases
			response.IdleMilliseconds = idleTimes.Milliseconds
			response.UnprobedTermCount = idleTimes.UnprobedTermCount
		}
	})
	return response, nil
}

// recordBatch returns controlpb.ForwardHeartbeatsResponse.DuplicateInstances.
func recordBatch(
	tracker *liveness.Tracker, batch *controlpb.ForwardHeartbeatsRequest, batchAge time.Duration, view fleet.View, now time.Duration,
) (duplicateInstances map[uint32]uint64) {
	for index, alias := range batch.AcceptedOrderAliases {
		if view.Nodes.GetNode(ids.NodeAlias(alias)) != nil {
			orderAge := time.Duration(getElementOr(batch.AcceptedOrderAges, index, int64(getProbeTimeout(view.Settings))))
			tracker.RecordAcceptedOrder(ids.NodeAlias(alias), now-batchAge-orderAge, now)
		}
	}
	duplicateInstances = map[uint32]uint64{}
	for index, alias := range batch.Aliases {
		if view.Nodes.GetNode(ids.NodeAlias(alias)) == nil {
			continue
		}
		if instance, isDuplicated := tracker.RecordHeartbeat(decodeHeartbeat(batch, index, batchAge), view.Settings, now); isDuplicated {
			duplicateInstances[alias] = instance
		}
	}
	return duplicateInstances
}

func (leader *livenessLeader) newTerm() *livenessTerm {
	term := &livenessTerm{id: rand.Uint64() | 1, startedAt: bootclock.Now(), probes: newProbeExchange()}
	view, _ := leader.replica.state.GetView()
	inherited := leader.idleTimes.Load()
	if inherited != nil && term.startedAt.Sub(inherited.receivedAt) < settings.NodeOfflineTimeout.Get(view.Settings) {
		term.tracker.InheritIdleTimes(inherited.IdleTimes, view)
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
		var probeSpeedup int
		var hasLease bool
		leaseFleet, _ := state.GetLeaseFleet(view.Nodes)
		term.withTracker(func(tracker *liveness.Tracker, now time.Duration) {
			update, sample = tracker.Evaluate(view, now, random)
			probeSpeedup = tracker.GetProbeSpeedup()
			term.lease.extendBy(tracker.GetFleetLease(view, leaseFleet, now), view.Settings, now)
			hasLease = term.lease.getRemaining(view.Settings, now) > 0
			spaces.AddUpdates(update, view, tracker, now)
		})
		if len(sample) > 0 && isProbing.CompareAndSwap(false, true) {
			probes.Go(func() {
				defer isProbing.Store(false)
				leader.probeSample(ctx, term, view, sample, probeSpeedup)
			})
		}
		outages.AddTransitions(update, view, state.GetNode, group.GetTime())
		// The hook waits for the audits' mutex, which an outage keeps busy.
		if isAllowed := leader.hooks.AllowsDisqualification; len(update.Disqualified) > 0 && isAllowed != nil && !isAllowed() {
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
		leader.updateLeaseFleet(ctx, term, view, hasLease)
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
func (leader *livenessLeader) probeSample(
	ctx context.Context, term *livenessTerm, view fleet.View, sample []uint32, speedup int,
) {
	dialTimeout := getProbeDialTimeout(view.Settings) / time.Duration(speedup)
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

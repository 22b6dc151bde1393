package controlapi

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/coordinator/control/liveness"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/rpc/dialback"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// emptyNodeProber finds the unreachable nodes among those without pieces, which no audit
// contacts (journal/liveness.md). It belongs to one term of the control leader.
type emptyNodeProber struct {
	leader  *livenessLeader
	isEmpty func(ids.NodeAlias) bool
	// dialedAt has, by alias, the time of the last dial, or else that at which the node was first seen.
	dialedAt map[uint32]time.Time
}

// RunEmptyNodeProbes records as unreachable each node for which isEmpty holds, which sends heartbeats,
// and to which neither the control leader nor any worker can connect. reachabilityChecker then
// dials it at its heartbeats, and decides whether it is offline. It returns when ctx ends.
func (server *Server) RunEmptyNodeProbes(ctx context.Context, isEmpty func(ids.NodeAlias) bool) {
	server.replica.group.RunWhileLeader(ctx, func(ctx context.Context) {
		prober := emptyNodeProber{leader: server.liveness, isEmpty: isEmpty, dialedAt: map[uint32]time.Time{}}
		for ctx.Err() == nil {
			prober.probeBatch(ctx)
		}
	})
}

// probeBatch takes at least one round, which bounds the rate of dials.
func (prober *emptyNodeProber) probeBatch(ctx context.Context) {
	view, _ := prober.leader.replica.state.GetView()
	batch := prober.selectBatch(view)
	failed := subtractAliases(batch, prober.dialForRound(ctx, view, batch))
	term, err := prober.leader.getTerm()
	if err != nil {
		return
	}
	// A stopped node fails its dial too, so each round needs a heartbeat of the node.
	failed = term.keepHeartbeatSenders(failed, view.Settings)
	if len(failed) == 0 {
		return
	}
	failed = prober.confirmWithWorkers(ctx, term, view, failed)
	prober.recordUnreachable(ctx, view, term.keepHeartbeatSenders(failed, view.Settings))
}

func isPresumedReachable(node *fleet.Node) bool {
	return !node.Facts.IsFinal() && !node.Facts.HasAny(fleet.Offline|fleet.Unreachable)
}

// selectBatch returns the empty nodes whose last dial is oldest, and older than node.offline_timeout.
func (prober *emptyNodeProber) selectBatch(view fleet.View) []uint32 {
	now := time.Now()
	interval := settings.NodeOfflineTimeout.Get(view.Settings)
	var batch []uint32
	for node := range view.Nodes.AllNodes() {
		alias := uint32(node.Alias)
		dialedAt, isKnown := prober.dialedAt[alias]
		switch {
		case !isPresumedReachable(node) || !prober.isEmpty(node.Alias):
			delete(prober.dialedAt, alias)
		case !isKnown:
			prober.dialedAt[alias] = now
		case now.Sub(dialedAt) >= interval:
			batch = append(batch, alias)
		}
	}
	slices.SortFunc(batch, func(left, right uint32) int { return prober.dialedAt[left].Compare(prober.dialedAt[right]) })
	batch = batch[:min(len(batch), maxConcurrentReachabilityDials)]
	for _, alias := range batch {
		prober.dialedAt[alias] = now
	}
	return batch
}

func getProbeDialTimeout(values settings.Values) time.Duration {
	return min(liveness.GetHeartbeatInterval(values), maxProbeDialTimeout)
}

// dialForRound returns the nodes of aliases that answer, after the time in which workers report a round.
func (prober *emptyNodeProber) dialForRound(ctx context.Context, view fleet.View, aliases []uint32) []uint32 {
	dialTimeout := getProbeDialTimeout(view.Settings)
	roundContext, cancelRound := context.WithTimeout(ctx, dialTimeout*3/2)
	defer cancelRound()
	dialContext, cancelDials := context.WithTimeout(ctx, dialTimeout)
	defer cancelDials()
	reachable := dialback.ListReachable(dialContext, prober.leader.dial, view, aliases)
	<-roundContext.Done()
	return reachable
}

// confirmWithWorkers returns the nodes of failed that no process reaches in a second round. It returns
// none unless a worker reaches some node in that round, because the fault may then be the cluster's.
func (prober *emptyNodeProber) confirmWithWorkers(
	ctx context.Context, term *livenessTerm, view fleet.View, failed []uint32,
) []uint32 {
	sample := slices.Concat(failed, sampleOtherNodes(view, failed))
	round := term.probes.startPreemptibleRound(sample, getProbeDialTimeout(view.Settings))
	if round == nil {
		return nil
	}
	reachedByLeader := prober.dialForRound(ctx, view, failed)
	reachedByWorkers := term.probes.finishPreemptibleRound(round)
	if len(reachedByWorkers) == 0 {
		return nil
	}
	return subtractAliases(failed, slices.Concat(reachedByLeader, reachedByWorkers))
}

func sampleOtherNodes(view fleet.View, excluded []uint32) []uint32 {
	var aliases []uint32
	for node := range view.Nodes.AllNodes() {
		if isPresumedReachable(node) {
			aliases = append(aliases, uint32(node.Alias))
		}
	}
	aliases = subtractAliases(aliases, excluded)
	rand.Shuffle(len(aliases), func(left, right int) { aliases[left], aliases[right] = aliases[right], aliases[left] })
	return aliases[:min(len(aliases), liveness.ProbeSampleSize)]
}

// subtractAliases reuses the memory of aliases.
func subtractAliases(aliases, removed []uint32) []uint32 {
	return slices.DeleteFunc(aliases, func(alias uint32) bool { return slices.Contains(removed, alias) })
}

// keepHeartbeatSenders removes from aliases the nodes whose heartbeat is overdue.
func (term *livenessTerm) keepHeartbeatSenders(aliases []uint32, values settings.Values) []uint32 {
	maxAge := liveness.GetHeartbeatInterval(values) * 3 / 2
	term.withTracker(func(tracker *liveness.Tracker, now time.Duration) {
		aliases = slices.DeleteFunc(aliases, func(alias uint32) bool {
			status := tracker.GetNodeStatus(ids.NodeAlias(alias))
			return !status.HasHeartbeat || now-status.LastContactAt > maxAge
		})
	})
	return aliases
}

// recordUnreachable omits a node whose address differs from that in view. It does not retry:
// a later batch has the nodes again.
func (prober *emptyNodeProber) recordUnreachable(ctx context.Context, view fleet.View, aliases []uint32) {
	replica := prober.leader.replica
	profiles := map[uint32]*controlpb.NodeProfile{}
	for _, alias := range aliases {
		node := replica.state.GetNode(ids.NodeAlias(alias))
		if node.GetAddress() == view.Nodes.GetNode(ids.NodeAlias(alias)).Address {
			profiles[alias] = &controlpb.NodeProfile{Unreachable: true}
			proto.Merge(profiles[alias], node.GetProfile())
		}
	}
	if len(profiles) == 0 {
		return
	}
	err := replica.proposeCommand(ctx, &controlpb.Command{Operation: &controlpb.Command_SetNodeProfiles{
		SetNodeProfiles: &controlpb.SetNodeProfiles{Profiles: profiles},
	}})
	if err != nil {
		prober.leader.logger.Debug("unreachable nodes were not recorded", "error", err)
		return
	}
	prober.leader.logger.Info("nodes without pieces accept no connection", "node_count", len(profiles))
}

package consensus

import (
	"iter"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/base/latency"
	"github.com/nimbara/nimbara/internal/replication/fitness"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// tickFitness takes the node's measurements, and evaluates them against the reports of its peers.
func (n *Node) tickFitness() {
	for _, member := range n.peerNames {
		n.sendProbe(member)
	}
	n.sampleSyncLatency()
	n.sampleApplyLatency()
	n.schedulingDelay.TakeSample(n.environment.GetElapsed(), 0)
	n.expireCallerReports()
	n.updateMajorityClock()

	previousState := n.evaluator.GetState()
	n.evaluator.RecordObservation(TickInterval, fitness.Observation{
		FaultSignals:  n.findFaultSignals(),
		IsCatchingUp:  slices.ContainsFunc(n.groups, (*group).isCatchingUp),
		IsLeading:     slices.ContainsFunc(n.groups, func(g *group) bool { return g.leadership != nil }),
		LacksFitPeers: n.lacksFitPeers(),
	})
	n.updateLeaderLimit(previousState)
	state := n.evaluator.GetState()
	if state == previousState {
		return
	}
	n.isGossipDue = true
	if state == pb.FitnessState_FITNESS_STATE_UNFIT {
		reason := n.evaluator.ListUnfitReasons()[0]
		n.logger.Warn("unfit to lead", "cause", reason.Cause, "detail", reason.Detail)
	} else if fitness.IsDemoted(previousState) && !fitness.IsDemoted(state) {
		n.logger.Info("hold-down has ended")
	}
}

func (n *Node) sampleSyncLatency() {
	now := n.environment.GetElapsed()
	oldestStart := now
	for _, g := range n.groups {
		if len(g.pendingWrites) > 0 {
			oldestStart = min(oldestStart, g.pendingWrites[0].startElapsed)
		}
	}
	n.syncLatency.TakeSample(now, now-oldestStart)
}

func (n *Node) sampleApplyLatency() {
	var longest time.Duration
	for _, g := range n.groups {
		longest = max(longest, g.getApplyDurationPerEntry())
	}
	n.applyLatency.TakeSample(n.environment.GetElapsed(), longest)
}

// getApplyAge describes the ApplyTask in progress. It is zero for an Install.
func (g *group) getApplyAge() time.Duration {
	if len(g.pendingApplies) == 0 || g.pendingApplies[0].task.Install != nil {
		return 0
	}
	return g.node.environment.GetElapsed() - g.applyStartElapsed
}

func (g *group) getApplyDurationPerEntry() time.Duration {
	age := g.getApplyAge()
	if age == 0 {
		return 0
	}
	return age / time.Duration(len(g.pendingApplies[0].task.Entries))
}

func (g *group) isCatchingUp() bool {
	isActive := g.raft != nil && g.recovery == nil
	return !isActive && g.findLeader() != "" && g.getIntendedRole(g.node.name) != roleNone
}

// listFitnessReports yields the reports of the reachable peers, in the order of their names.
func (n *Node) listFitnessReports() iter.Seq2[string, *pb.FitnessReport] {
	return func(yield func(string, *pb.FitnessReport) bool) {
		for _, member := range n.peerNames {
			if report := n.getGossip(member).GetFitness(); report != nil && !yield(member, report) {
				return
			}
		}
	}
}

// getFitnessState counts an unreachable member as fit.
func (n *Node) getFitnessState(member string) pb.FitnessState {
	if member == n.name {
		return n.evaluator.GetState()
	}
	if report := n.getGossip(member).GetFitness(); report != nil {
		return report.State
	}
	return pb.FitnessState_FITNESS_STATE_FIT
}

func (n *Node) isFit(member string) bool {
	return n.getFitnessState(member) == pb.FitnessState_FITNESS_STATE_FIT
}

func (n *Node) lacksFitPeers() bool {
	runningCount := 1
	eligibleCount := 0
	for _, member := range n.peerNames {
		if !n.IsReachable(member) {
			continue
		}
		runningCount++
		if !fitness.IsDemoted(n.getFitnessState(member)) {
			eligibleCount++
		}
	}
	return 2*eligibleCount < runningCount
}

// buildFitnessReports returns the report for each peer.
func (n *Node) buildFitnessReports() map[string]*pb.FitnessReport {
	delays := n.getLinkDelays((*latency.Link).GetBaselineDelay)
	disconnectedMembers := n.ListDisconnectedMembers()
	badCallerLinks := n.listBadCallerLinks()
	ownCallerLinks := n.findOwnBadCallerLinks()
	impairment := n.getImpairment(ownCallerLinks.kind)
	acceptsLoad := n.isFit(n.name) && n.tickCount >= n.acceptsLoadTick && n.mayLeadMoreShards(1)
	reports := make(map[string]*pb.FitnessReport, len(n.peerNames))
	for _, member := range n.peerNames {
		reports[member] = &pb.FitnessReport{
			State:                n.evaluator.GetState(),
			AcceptsLoad:          acceptsLoad,
			FollowsControl:       n.followsControl(),
			SyncLatencyNanos:     int64(n.syncLatency.GetBaselineLatency()),
			DisconnectedMembers:  disconnectedMembers,
			FailingCallers:       badCallerLinks[member].callerNames,
			ReceiverCallerKind:   badCallerLinks[member].kind,
			ReceiverCallerCount:  badCallerLinks[member].callerCount,
			SenderCallerKind:     ownCallerLinks.kind,
			SenderCallerCount:    ownCallerLinks.callerCount,
			Impairment:           impairment,
			ApplyLatencyNanos:    int64(n.applyLatency.GetBaselineLatency()),
			SchedulingDelayNanos: int64(n.schedulingDelay.GetBaselineLatency()),
		}
		if delay, found := delays.findTypicalDelay(member); found {
			reports[member].OtherLinksDelayNanos = new(int64(delay))
		}
	}
	return reports
}

// FitnessStatus is a node's evaluation of itself.
type FitnessStatus struct {
	State pb.FitnessState
	// UnfitReasons is empty unless State is FITNESS_STATE_UNFIT.
	UnfitReasons []*pb.Problem
	// Problems have lasted long enough for an alert.
	Problems []*pb.Problem
}

// GetFitnessStatus returns the evaluation as of the last Tick.
func (n *Node) GetFitnessStatus() FitnessStatus {
	return FitnessStatus{
		State: n.evaluator.GetState(), UnfitReasons: n.evaluator.ListUnfitReasons(), Problems: n.evaluator.ListProblems(),
	}
}

package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nimbara/nimbara/internal/replication/fitness"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

const (
	// balanceTicks is the interval between a node's transfers for balance. It lets
	// gossip reflect one transfer before the next is decided.
	balanceTicks = 3
	// loadPauseTicks is how long a node that has acquired a leadership accepts none for balance.
	// Without it, all peers would fill the same deficit at once.
	loadPauseTicks = 3
	// stableTicks is how long a leadership must have lasted, and its receiver have
	// been reachable, before a transfer for balance. A transfer restarts the
	// group's scans, so a flapping member must not attract any.
	stableTicks = 30
	// stalledWriteTicks is the age of an unsynced log write at which a leader hands
	// over to a follower whose disk is ahead.
	stalledWriteTicks = 20
	// stepDownTicks is the age at which a leader that could not hand over steps down.
	stepDownTicks = 2 * stalledWriteTicks
	// maxQuorumLeadTicks is how long a quorum may be ahead of a leader's write, whatever the write's age.
	maxQuorumLeadTicks = 2 * stepDownTicks
	// slowWriteTicks is the age at which a node declines transfers.
	slowWriteTicks = 5
)

// balanceLeaders transfers every leadership that this node must give up, or else one for balance.
func (n *Node) balanceLeaders() {
	var peerLoads memberLoads
	isTransferring := false
	for _, g := range n.groups {
		if g.leadership == nil {
			continue
		}
		if g.isLogOpen() && (g.mustHandOver() || fitness.IsDemoted(n.judge.GetState())) {
			if peerLoads == nil {
				peerLoads = n.getPeerLoads()
			}
			g.handOver(peerLoads)
		}
		isTransferring = isTransferring || g.raft.BasicStatus().LeadTransferee != raft.None
	}
	if isTransferring || n.tickCount%balanceTicks != 0 {
		return
	}
	n.transferLoad()
}

// mustHandOver reports whether a member that is not fit can be a better leader.
func (g *group) mustHandOver() bool { return g.isLeaving() || g.isLogStalled(stalledWriteTicks) }

func (g *group) isLeaving() bool {
	n := g.node
	return n.isDraining || n.membership != nil && g.getIntendedRole(n.name) != roleVoter
}

// handOver transfers the leadership if there is a successor, and adds its load to peerLoads.
func (g *group) handOver(peerLoads memberLoads) {
	n := g.node
	successor := g.chooseSuccessor(peerLoads, n.isFit)
	if successor == nil && g.mustHandOver() {
		successor = g.chooseSuccessor(peerLoads, func(member string) bool {
			return n.IsReachable(member) && (g.isLeaving() || n.replacesStalledLeader(member))
		})
	}
	if successor == nil && n.isCutOffFromCallers() {
		successor = g.chooseVoter(peerLoads, n.replacesUnfitLeader)
	}
	if successor == nil && n.isCutOffFromGateways() {
		successor = g.chooseSuccessor(peerLoads, n.isOnProbation)
	}
	if successor != nil {
		peerLoads[successor.Member] += g.getLoad()
		g.transferLeadership(successor)
	}
}

// replacesStalledLeader reports whether member would serve a group and keep it. A member on probation
// returns it unless this node is demoted too. Without a successor, mustStepDown applies to a hung disk.
func (n *Node) replacesStalledLeader(member string) bool {
	return !fitness.IsDemoted(n.getFitnessState(member)) || n.isOnProbation(member) && fitness.IsDemoted(n.judge.GetState())
}

func (n *Node) isOnProbation(member string) bool {
	return n.getFitnessState(member) == pb.FitnessState_FITNESS_STATE_PROBATION
}

func (g *group) transferLeadership(successor *pb.Replica) {
	g.logger.Info("transferring leadership", "member", successor.Member)
	g.raft.TransferLeader(successor.Id)
	g.markChanged()
}

func (g *group) getWriteAgeTicks() int64 {
	if len(g.pendingWrites) == 0 {
		return 0
	}
	return g.node.tickCount - g.pendingWrites[0].startTick
}

// isLogStalled reports whether a write is ageTicks old and a quorum is ahead without it.
func (g *group) isLogStalled(ageTicks int64) bool {
	return g.getWriteAgeTicks() >= ageTicks && g.commitIndex > g.synced.index
}

// countQuorumLead advances pendingWrite.quorumLeadTicks by one tick.
func (g *group) countQuorumLead() {
	previousIndex := g.synced.index
	for index := range g.pendingWrites {
		if g.role != raft.StateLeader || g.commitIndex <= previousIndex {
			return
		}
		g.pendingWrites[index].quorumLeadTicks++
		previousIndex = g.pendingWrites[index].last.index
	}
}

// mustStepDown reports whether the log is stalled, and a write has taken three times as long as on a quorum.
// Equal disks differ by a factor of at most two, because a write waits for the sync in progress and then
// for its own. No successor would be faster then, and each election would need several of those syncs.
// The age includes any outage of the quorum, so maxQuorumLeadTicks bounds the wait after one.
func (g *group) mustStepDown() bool {
	return g.isLogStalled(stepDownTicks) &&
		3*g.pendingWrites[0].quorumLeadTicks >= min(2*g.getWriteAgeTicks(), 3*maxQuorumLeadTicks)
}

// stepDown makes the leader a follower in its term, as the loss of its quorum does. The process has lost
// no vote or entry, so the replica needs no recovery. Its responses still wait for their sync.
func (g *group) stepDown() {
	// Raft has no call for this. The first check marks every follower inactive, so the second fails.
	for range 2 {
		g.step(&raftpb.Message{Type: raftpb.MsgCheckQuorum.Enum(), From: new(raft.LocalAppendThread)})
	}
	g.processReady()
}

// isDiskBehind reports whether the replica would be slow to start a term as leader.
func (g *group) isDiskBehind() bool {
	return g.getWriteAgeTicks() >= slowWriteTicks || g.unappliedBytes > maxUnappliedBytes/2
}

func (g *group) isDiskHung() bool { return g.getWriteAgeTicks() >= stepDownTicks }

// isCutOffFromCallers selects the one cause of unfitness that justifies an election on slow disks, which takes
// about 10 syncs. Slow disks alone can cause the symptoms of the others.
func (n *Node) isCutOffFromCallers() bool {
	return slices.ContainsFunc(n.judge.ListUnfitReasons(), func(reason *pb.Problem) bool {
		return reason.Cause == string(fitness.CauseCallerLink)
	})
}

// isCutOffFromGateways justifies a successor on probation. A worker's complaint does not: this node still
// serves the gateways, and a successor that relapses cannot return the group to an unfit member.
func (n *Node) isCutOffFromGateways() bool {
	for _, report := range n.listFitnessReports() {
		if len(report.CutOffCallers) > 0 && report.ReceiverComplaint != pb.CallerKind_CALLER_KIND_WORKER {
			return n.isCutOffFromCallers()
		}
	}
	return false
}

// replacesUnfitLeader also holds for a member that declines leaderships for its disk. A fit member's disk
// is about as fast as most others, so waiting for a faster one could last as long as all are slow.
func (n *Node) replacesUnfitLeader(member string) bool {
	return n.isFit(member) && n.getGossip(member).GetReplacesUnfitLeader()
}

// isResponsive is false for a failed member before its groups have been taken over,
// which makes it look underloaded. A transfer to it would block writes for checkQuorumTicks.
func (n *Node) isResponsive(member string) bool {
	known := n.peers[member]
	if known == nil || known.isSuspected {
		return false
	}
	return n.tickCount-known.lastGossipTick < leaderLeaseTicks && n.isConnected(member)
}

// chooseSuccessor is chooseVoter among the members that do not decline leaderships.
func (g *group) chooseSuccessor(peerLoads memberLoads, isEligible func(member string) bool) *pb.Replica {
	return g.chooseVoter(peerLoads, func(member string) bool {
		return !g.node.getGossip(member).GetDeclinesLeadership() && isEligible(member)
	})
}

// chooseVoter returns the healthy voter with the lowest load among the eligible members, or nil.
func (g *group) chooseVoter(peerLoads memberLoads, isEligible func(member string) bool) (successor *pb.Replica) {
	progress := g.getProgress()
	for _, replica := range g.applied.Configuration.Replicas {
		member := replica.Member
		isVoter := replica.IsVoter && g.getIntendedRole(member) == roleVoter
		if !isVoter || !g.node.isResponsive(member) || !g.isHealthy(replica, progress) || !isEligible(member) {
			continue
		}
		if successor == nil || peerLoads[member] < peerLoads[successor.Member] {
			successor = replica
		}
	}
	return successor
}

// CanHandOver reports whether the node leads a group that has a possible successor.
func (n *Node) CanHandOver() bool {
	return slices.ContainsFunc(n.groups, func(g *group) bool {
		if g.leadership == nil {
			return len(g.proposals) > 0
		}
		return g.chooseSuccessor(nil, n.IsReachable) != nil
	})
}

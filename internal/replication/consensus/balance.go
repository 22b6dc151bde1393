package consensus

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nimbara/nimbara/internal/model/ids"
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
	nodeRank := n.getDemotedRank()
	isTransferring := false
	for _, g := range n.groups {
		if g.leadership == nil {
			continue
		}
		if rank := g.getLeaderRank(nodeRank); rank != (leaderRank{}) && g.isLogOpen() {
			if peerLoads == nil {
				peerLoads = n.getPeerLoads()
			}
			g.handOver(rank, peerLoads)
		}
		isTransferring = isTransferring || g.isTransferring()
	}
	if isTransferring || n.tickCount%balanceTicks != 0 || n.tickCount < n.balanceResumeTick {
		return
	}
	// On slow disks, the election would stop a group for longer than the imbalance delays it.
	if n.groups[ids.ControlGroup].getQuorumSyncLatency() < slowWriteTicks*TickInterval {
		n.transferLoad()
	}
}

// DelayBalance postpones the transfers for balance by delay, which replaces any earlier one. A node that must give up
// its leaderships still does.
func (n *Node) DelayBalance(delay time.Duration) {
	n.balanceResumeTick = n.tickCount + int64(delay/TickInterval)
}

// handOver transfers the leadership if a voter ranks lower than rank, and adds the group's load to peerLoads.
func (g *group) handOver(rank leaderRank, peerLoads memberLoads) {
	if successor := g.chooseSuccessor(peerLoads, g.node.ranksBelow(rank)); successor != nil {
		peerLoads[successor.Member] += g.getLoad()
		g.transferLeadership(successor)
	}
}

func (n *Node) ranksBelow(rank leaderRank) func(member string) bool {
	return func(member string) bool { return n.getSuccessorRank(member).compare(rank) < 0 }
}

func (g *group) transferLeadership(successor *pb.Replica) {
	g.logger.Info("transferring leadership", "member", successor.Member)
	g.raft.TransferLeader(successor.Id)
	g.markChanged()
}

func (g *group) isTransferring() bool {
	return g.raft.BasicStatus().LeadTransferee != raft.None || g.node.tickCount < g.leadership.transferEndTick
}

// awaitSuccessor extends a transfer beyond Raft's fixed timeout, because member requests votes only after a sync.
// A further entry would make its log outdated, and a second successor would split the vote.
func (g *group) awaitSuccessor(member string) {
	if g.leadership != nil {
		syncLatency := time.Duration(g.node.getGossip(member).GetFitness().GetSyncLatencyNanos())
		g.leadership.transferEndTick = g.node.tickCount + getElectionSyncTicks(syncLatency)
	}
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

// isResponsive is false for a failed member before its groups have been taken over,
// which makes it look underloaded. A transfer to it would block writes for checkQuorumTicks.
func (n *Node) isResponsive(member string) bool {
	known := n.peers[member]
	if known == nil || known.isSuspected {
		return false
	}
	return n.tickCount-known.lastGossipTick < leaderLeaseTicks && n.isConnected(member)
}

// chooseSuccessor returns the eligible, healthy voter with the lowest rank, and then the lowest load, or nil.
func (g *group) chooseSuccessor(peerLoads memberLoads, isEligible func(member string) bool) (successor *pb.Replica) {
	compareMembers := func(left, right string) int {
		rankOrder := g.node.getSuccessorRank(left).compare(g.node.getSuccessorRank(right))
		return cmp.Or(rankOrder, cmp.Compare(peerLoads[left], peerLoads[right]))
	}
	progress := g.getProgress()
	for _, replica := range g.applied.Configuration.Replicas {
		member := replica.Member
		isVoter := replica.IsVoter && g.getIntendedRole(member) == roleVoter
		if !isVoter || !g.node.isResponsive(member) || !g.isHealthy(replica, progress) || !isEligible(member) {
			continue
		}
		if successor == nil || compareMembers(member, successor.Member) < 0 {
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
		return g.chooseSuccessor(nil, n.ranksBelow(leavingRank)) != nil
	})
}

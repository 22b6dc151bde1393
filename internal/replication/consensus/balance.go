package consensus

import (
	"slices"

	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

const (
	// balanceTicks is the interval between a node's transfers for balance. It lets
	// gossip reflect one transfer before the next is decided.
	balanceTicks = 3
	// stableTicks is how long a leadership must have lasted, and its receiver have
	// been reachable, before a transfer for balance. A transfer restarts the
	// group's scans, so a flapping member must not attract any.
	stableTicks = 30
	// stalledWriteTicks is the age of an unsynced log write at which a leader hands
	// over to a follower whose disk is ahead.
	stalledWriteTicks = 20
	// stepDownTicks is the age at which a leader that could not hand over becomes passive.
	stepDownTicks = 2 * stalledWriteTicks
	// slowWriteTicks is the age at which a node declines transfers.
	slowWriteTicks = 5
)

// balanceLeaders transfers every leadership that this node must give up, and one
// more if another voter leads at least two groups fewer. The control group is
// considered last, because its leader holds the most soft state.
func (n *Node) balanceLeaders() {
	ledCount := 0
	for _, g := range n.groups {
		if g.leadership != nil {
			ledCount++
		}
	}
	mayBalance := n.tickCount%balanceTicks == 0 && ledCount >= 2
	transferCounts := map[string]int{}
	for _, g := range slices.Backward(n.groups) {
		if g.leadership == nil || !g.isLogOpen() {
			continue
		}
		isRequired := n.isDraining || g.isLogStalled(stalledWriteTicks) || n.membership != nil && g.getIntendedRole(n.name) != roleVoter
		if !isRequired && (!mayBalance || n.tickCount-g.leadership.startTick < stableTicks) {
			continue
		}
		target, targetLedCount := g.chooseSuccessor(transferCounts)
		if target == nil {
			continue
		}
		if isRequired || targetLedCount+2 <= ledCount && n.tickCount-n.peers[target.Member].reachableSinceTick >= stableTicks {
			g.logger.Info("transferring leadership", "member", target.Member)
			g.raft.TransferLeader(target.Id)
			g.markChanged()
			transferCounts[target.Member]++
			mayBalance = false
		}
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

// isDiskBehind reports whether the replica would be slow to start a term as leader.
func (g *group) isDiskBehind() bool {
	return g.getWriteAgeTicks() >= slowWriteTicks || g.unappliedBytes > maxUnappliedBytes/2
}

// acceptsLeadership is false for a failed member before its groups have been taken over,
// which makes it look underloaded. A transfer to it would block writes for checkQuorumTicks.
func (n *Node) acceptsLeadership(member string) bool {
	known := n.peers[member]
	return known != nil && !known.isSuspected && n.tickCount-known.lastGossipTick < leaderLeaseTicks && !known.gossip.DeclinesLeadership
}

// chooseSuccessor returns the healthy voter that leads the fewest groups, or nil.
func (g *group) chooseSuccessor(transferCounts map[string]int) (successor *pb.Replica, ledCount int) {
	progress := g.getProgress()
	for _, replica := range g.applied.Configuration.Replicas {
		if !g.node.acceptsLeadership(replica.Member) || !replica.IsVoter || !g.isHealthy(replica, progress) || g.getIntendedRole(replica.Member) != roleVoter {
			continue
		}
		count := transferCounts[replica.Member]
		for _, report := range g.node.getGossip(replica.Member).Groups {
			if report.State == pb.ReplicaState_REPLICA_STATE_LEADER {
				count++
			}
		}
		if successor == nil || count < ledCount {
			successor, ledCount = replica, count
		}
	}
	return successor, ledCount
}

// CanHandOver reports whether the node leads a group that has a possible successor.
func (n *Node) CanHandOver() bool {
	return slices.ContainsFunc(n.groups, func(g *group) bool {
		if g.leadership == nil {
			return len(g.proposals) > 0
		}
		successor, _ := g.chooseSuccessor(nil)
		return successor != nil
	})
}

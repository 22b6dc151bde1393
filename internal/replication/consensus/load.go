package consensus

import (
	"github.com/nimbara/nimbara/internal/model/ids"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// load is the work of leading groups, in requests a second.
type load float64

const (
	// idleGroupLoad represents the scans and heartbeats of a group. It spreads idle groups by count.
	idleGroupLoad load = 100
	// requestRateTicks is the time constant of a group's request rate, so that a burst moves no leader.
	requestRateTicks = 100
	// loadMargin is the share of a member's request rate by which its successor must stay below its load.
	loadMargin = 0.1
	// rateTransferTicks is the mean interval between a node's transfers that do not even out the
	// group counts. Without it, a hot key that changes its shard would keep moving the leaders.
	rateTransferTicks = 3000
	// rateTransferBurst is the number of such transfers that may follow each other at once.
	rateTransferBurst = 4
)

// RecordRequests adds requestCount reads and writes to the load of a group that the node leads.
func (n *Node) RecordRequests(id ids.GroupID, requestCount int) {
	if g := n.groups[id]; g.leadership != nil {
		g.requestRate += load(float64(requestCount) / (requestRateTicks * TickInterval).Seconds())
	}
}

func (g *group) decayRequestRate() { g.requestRate -= g.requestRate / requestRateTicks }

func (g *group) getLoad() load { return idleGroupLoad + g.requestRate }

// memberLoads maps each reachable peer to the load of the groups that it leads.
type memberLoads map[string]load

func (n *Node) getPeerLoads() memberLoads {
	loads := memberLoads{}
	for _, member := range n.peerNames {
		for _, report := range n.getGossip(member).GetGroups() {
			if report.State == pb.ReplicaState_REPLICA_STATE_LEADER {
				loads[member] += idleGroupLoad + load(report.RequestRate)
			}
		}
	}
	return loads
}

// planLoadTransfer returns the transfer that most reduces the higher of the two members' loads, or nil.
// The successor's new load must be below the node's. Transfers that even out the group counts cannot
// form a cycle. Every other transfer needs a margin against noise, and a budget.
// The control group stays, because its leader holds the most soft state.
func (n *Node) planLoadTransfer() (best *group, bestSuccessor *pb.Replica) {
	var localLoad, rateMargin, bestGain load
	for _, g := range n.groups {
		if g.leadership != nil {
			localLoad += g.getLoad()
			rateMargin += loadMargin * g.requestRate
		}
	}
	peerLoads := n.getPeerLoads()
	for _, g := range n.groups[ids.ControlGroup+1:] {
		successor := g.chooseLoadSuccessor(peerLoads)
		if successor == nil {
			continue
		}
		margin := idleGroupLoad / 2
		if !n.evensOutGroupCounts(successor.Member) {
			if !n.hasRateTransferBudget() {
				continue
			}
			margin += rateMargin
		}
		groupLoad := g.getLoad()
		headroom := localLoad - peerLoads[successor.Member] - groupLoad
		if gain := min(groupLoad, headroom); headroom > margin && gain > bestGain {
			best = g
			bestSuccessor = successor
			bestGain = gain
		}
	}
	return best, bestSuccessor
}

// chooseLoadSuccessor returns nil unless the node leads the group, and may transfer it for balance now.
func (g *group) chooseLoadSuccessor(peerLoads memberLoads) *pb.Replica {
	if g.leadership == nil || !g.isLogOpen() || g.node.tickCount-g.leadership.startTick < stableTicks || g.isSendingSnapshot() {
		return nil
	}
	return g.chooseSuccessor(peerLoads, g.node.acceptsLoad)
}

// transferLoad makes at most one transfer: of a shard beyond the node's limit, or else that of planLoadTransfer.
func (n *Node) transferLoad() {
	if !n.mayLeadMoreShards(0) {
		if g, successor := n.planExcessTransfer(); g != nil {
			g.transferLeadership(successor)
		}
		return
	}
	g, successor := n.planLoadTransfer()
	if g == nil {
		return
	}
	if !n.evensOutGroupCounts(successor.Member) {
		n.rateBudgetFullTick = max(n.rateBudgetFullTick, n.tickCount) + rateTransferTicks
	}
	g.transferLeadership(successor)
}

func (n *Node) hasRateTransferBudget() bool {
	return n.rateBudgetFullTick-n.tickCount <= (rateTransferBurst-1)*rateTransferTicks
}

// evensOutGroupCounts reports whether the node leads at least two groups more than member.
func (n *Node) evensOutGroupCounts(member string) bool {
	ledCount := 0
	for _, g := range n.groups {
		if g.leadership != nil {
			ledCount++
		}
	}
	return ledCount-n.countLedGroups(member) >= 2
}

func (n *Node) countLedGroups(peerName string) (groupCount int) {
	for _, report := range n.getGossip(peerName).GetGroups() {
		if report.State == pb.ReplicaState_REPLICA_STATE_LEADER {
			groupCount++
		}
	}
	return groupCount
}

// acceptsLoad reports whether member may receive a leadership for balance.
func (n *Node) acceptsLoad(member string) bool {
	known := n.peers[member]
	isStable := n.tickCount-known.reachableSinceTick >= stableTicks
	return isStable && known.gossip.Fitness.GetAcceptsLoad() && !known.gossip.DeclinesLeadership
}

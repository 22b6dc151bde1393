package consensus

import (
	"slices"

	"github.com/nimbara/nimbara/internal/base/latency"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/fitness"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// minLimitedRequestRate is the rate of customers' requests below which a slow node keeps its shards. A transfer
// discards a shard's repair queue, which a lower delay of so few requests does not justify.
const minLimitedRequestRate load = 200

// updateLeaderLimit follows the evaluation of each tick. The limit of a node that was demoted before does not change,
// because its delay is not that of a leader.
func (n *Node) updateLeaderLimit(previousState pb.FitnessState) {
	localDelay, peerDelays := n.listLinkDelays()
	if len(peerDelays) == 0 { // With fewer than three running members, no comparison could raise a limit.
		n.leaderLimit = fitness.LeaderLimit{}
		return
	}
	if fitness.IsDemoted(previousState) {
		return
	}
	shardCount, requestRate := n.measureLedShards()
	observation := fitness.LoadObservation{
		LocalDelay: localDelay, PeerDelay: latency.FindUpperMedian(peerDelays), LedShardCount: shardCount,
		EvenShardCount: n.getEvenShardCount(),
		MayReduce:      requestRate >= minLimitedRequestRate && !n.hasRecentlyLostMember(),
	}
	previousLimit := n.leaderLimit.GetMaxShardCount()
	isDelay := func(reason *pb.Problem) bool {
		return reason.Cause == string(fitness.CauseSlowNetwork) || reason.Cause == string(fitness.CauseSlowCPU)
	}
	if slices.ContainsFunc(n.evaluator.ListUnfitReasons(), isDelay) {
		n.leaderLimit.RecordDemotion(observation)
	} else {
		n.leaderLimit.RecordObservation(TickInterval, observation)
	}
	if limit := n.leaderLimit.GetMaxShardCount(); limit != previousLimit {
		n.logger.Info("limit of led shards changed", "limit", limit, "led_shards", shardCount,
			"delay", observation.LocalDelay, "peer_delay", observation.PeerDelay)
	}
}

func (n *Node) getEvenShardCount() int { return (len(n.groups) - 1) / n.countReportingMembers() }

// countReportingMembers includes the node.
func (n *Node) countReportingMembers() int {
	memberCount := 1
	for range n.listFitnessReports() {
		memberCount++
	}
	return memberCount
}

func (n *Node) measureLedShards() (shardCount int, requestRate load) {
	for _, g := range n.groups[ids.ControlGroup+1:] {
		if g.leadership != nil {
			shardCount++
			requestRate += g.requestRate
		}
	}
	return shardCount, requestRate
}

// mayLeadMoreShards reports whether the limits allow addedCount shards besides those that the node leads.
func (n *Node) mayLeadMoreShards(addedCount int) bool {
	shardCount, _ := n.measureLedShards()
	return n.leaderLimit.AllowsShardCount(shardCount+addedCount) && n.allowsShardsBesideControl(shardCount, addedCount)
}

// planExcessTransfer returns the transfer of a shard to the peer with the lowest load, or nil. No peer gets more
// than half as much again as an even share, because only two replicas may be able to take all of the node's shards.
func (n *Node) planExcessTransfer() (best *group, bestSuccessor *pb.Replica) {
	peerLoads := n.getPeerLoads()
	maxGroupCount := n.getEvenShardCount() * 3 / 2
	for _, g := range n.groups[ids.ControlGroup+1:] {
		successor := g.chooseLoadSuccessor(peerLoads)
		if successor == nil || n.countLedGroups(successor.Member) >= maxGroupCount {
			continue
		}
		if best == nil || peerLoads[successor.Member] < peerLoads[bestSuccessor.Member] {
			best = g
			bestSuccessor = successor
		}
	}
	return best, bestSuccessor
}

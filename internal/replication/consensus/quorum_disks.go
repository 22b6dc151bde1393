package consensus

import (
	"time"

	"github.com/nimbara/nimbara/internal/base/latency"
)

// getSyncLatency also counts the operation in progress, which shows a slowdown seconds before the sustained latency does.
func (n *Node) getSyncLatency(member string) time.Duration {
	sustained := time.Duration(n.getGossip(member).GetFitness().GetSyncLatencyNanos())
	if member == n.name {
		sustained = n.syncLatency.GetLatency()
	}
	return max(sustained, time.Duration(n.getDiskStallTicks(member))*TickInterval)
}

// getQuorumSyncLatency returns the time in which the disks of most reachable voters sync. An election needs two such syncs.
func (g *group) getQuorumSyncLatency() time.Duration {
	var latencies []time.Duration
	for _, replica := range g.getKnownConfiguration().GetReplicas() {
		if replica.IsVoter && g.node.IsReachable(replica.Member) {
			latencies = append(latencies, g.node.getSyncLatency(replica.Member))
		}
	}
	if len(latencies) == 0 {
		return 0
	}
	return latency.FindUpperMedian(latencies)
}

// isWriteSlowerThanQuorum allows for a write that waits for the sync in progress and then for its own.
func (g *group) isWriteSlowerThanQuorum() bool {
	return time.Duration(g.getWriteAgeTicks())*TickInterval > 3*g.getQuorumSyncLatency()
}

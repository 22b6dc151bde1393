package consensus

import "slices"

const (
	// snapshotAdmissionTicks is the interval between the starts of concurrent snapshots, in which
	// the probes reveal whether the earlier ones fill the node's link.
	snapshotAdmissionTicks = 10
	// congestedProbeCount is the number of unanswered probes at which a link is congested.
	congestedProbeCount = 5
	// maxSubstituteSnapshots bounds the concurrent snapshots of a substitute, which serves requests meanwhile.
	// With more than one, a single slow sender does not delay all other groups.
	maxSubstituteSnapshots = 2
)

// admitSnapshot reports whether the node may request the snapshot that creates replicaID. All
// leaders would otherwise send at once, and on a slow link their connections would starve and time out.
func (g *group) admitSnapshot(replicaID uint64) bool {
	if g.admittedReplicaID == replicaID {
		return true
	}
	n := g.node
	if g.findSubstitution(n.name) != nil && (n.isLowOnSpace || n.countActiveSnapshots() >= maxSubstituteSnapshots) {
		return false
	}
	mayAddSnapshot := n.tickCount >= n.nextSnapshotTick && n.hasUncongestedLink()
	if !mayAddSnapshot && slices.ContainsFunc(n.groups, (*group).isAwaitingSnapshot) {
		return false
	}
	g.admittedReplicaID = replicaID
	n.nextSnapshotTick = n.tickCount + snapshotAdmissionTicks
	return true
}

// countActiveSnapshots omits the awaited snapshots that have no leader to send them.
func (n *Node) countActiveSnapshots() (snapshotCount int) {
	for _, group := range n.groups {
		if group.isAwaitingSnapshot() && group.findLeader() != "" {
			snapshotCount++
		}
	}
	return snapshotCount
}

func (g *group) isAwaitingSnapshot() bool {
	return g.mayCreate(findReplica(g.announcement.report.GetConfiguration(), g.admittedReplicaID))
}

func (n *Node) hasUncongestedLink() bool {
	return slices.ContainsFunc(n.peerNames, func(member string) bool {
		isStable := n.getGossip(member) != nil && n.tickCount-n.peers[member].reachableSinceTick >= congestedProbeCount
		return isStable && len(n.links[member].pendingProbes) < congestedProbeCount
	})
}

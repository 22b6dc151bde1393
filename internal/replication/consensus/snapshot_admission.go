package consensus

import "slices"

const (
	// snapshotAdmissionTicks is the interval between the starts of concurrent snapshots, in which
	// the probes reveal whether the earlier ones fill the node's link.
	snapshotAdmissionTicks = 10
	// congestedProbeCount is the number of unanswered probes at which a link is congested.
	congestedProbeCount = 5
)

// admitSnapshot reports whether the node may request the snapshot that creates replicaID. All
// leaders would otherwise send at once, and on a slow link their connections would starve and time out.
func (g *group) admitSnapshot(replicaID uint64) bool {
	if g.admittedReplicaID == replicaID {
		return true
	}
	n := g.node
	mayAddSnapshot := n.tickCount >= n.nextSnapshotTick && n.hasUncongestedLink()
	if !mayAddSnapshot && slices.ContainsFunc(n.groups, (*group).isAwaitingSnapshot) {
		return false
	}
	g.admittedReplicaID = replicaID
	n.nextSnapshotTick = n.tickCount + snapshotAdmissionTicks
	return true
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

package consensus

import (
	"slices"
	"time"
)

const (
	// maxApplyAge bounds what a follower must apply before it can lead. The entries that wait behind a task are
	// about as much again.
	maxApplyAge = 250 * time.Millisecond
	// maxPeerStallTicks is higher, because gossip is older and includes the wait for a sync.
	maxPeerStallTicks = 2 * gossipTicks
)

// IsApplyBehind reports whether this member, or most of its reachable peers, apply entries more slowly than they
// are committed. A quorum acknowledges entries before it applies them, so only their proposers can slow down.
func (n *Node) IsApplyBehind() bool {
	if slices.ContainsFunc(n.groups, func(g *group) bool { return g.getApplyAge() > maxApplyAge }) {
		return true
	}
	var reachableCount, stalledCount int
	for _, member := range n.peerNames {
		if n.IsReachable(member) {
			reachableCount++
		}
		if n.getDiskStallTicks(member) > maxPeerStallTicks {
			stalledCount++
		}
	}
	return 2*stalledCount > reachableCount
}

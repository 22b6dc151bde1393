package fence

import (
	"slices"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// checkNodeClaim refuses the heartbeat of a node that has seen a higher incarnation. That node ignores the
// reply, so it must not extend the fleet lease.
func (fence *Fence) checkNodeClaim(id ids.NodeID, claimed ids.Incarnation) error {
	err := fence.checkNotBelow(claimed)
	if err != nil && fence.config.State.FindNode(id) != nil {
		fence.mutex.Lock()
		defer fence.mutex.Unlock()
		fence.nodeClaims[id] = claimed
	}
	return err
}

// GetSupersedingIncarnation returns the highest incarnation above the local one that most nodes have seen,
// or 0. It counts those that are online or make such a claim. Nodes are untrusted, so it serves only reports.
func (fence *Fence) GetSupersedingIncarnation() ids.Incarnation {
	view, _ := fence.config.State.GetView()
	var claims []ids.Incarnation
	fence.mutex.Lock()
	for node := range view.Nodes.AllNodes() {
		if claimed := fence.nodeClaims[node.ID]; !node.Facts.IsFinal() && (claimed != 0 || node.Facts.IsReachable()) {
			claims = append(claims, claimed)
		}
	}
	fence.mutex.Unlock()
	if len(claims) == 0 {
		return 0
	}
	slices.Sort(claims)
	if median := claims[(len(claims)-1)/2]; median > fence.config.State.GetAnnouncedIncarnation() {
		return median
	}
	return 0
}

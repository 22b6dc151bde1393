package adminpb

import (
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
)

// maxForwardingDelay is the time by which a heartbeat's reply can precede its record at the leader.
const maxForwardingDelay = time.Second

// HasAllHeartbeatsSince reports whether each reachable node has had a heartbeat answered after controlTime.
func (x *ListNodesResponse) HasAllHeartbeatsSince(controlTime int64) bool {
	return !slices.ContainsFunc(x.Nodes, func(node *NodeStatus) bool {
		return !x.HasHeartbeatSince(node, controlTime) && fleet.Facts(node.Record.GetFacts()).IsReachable()
	})
}

// HasHeartbeatSince reports whether node, one of x.Nodes, has had a heartbeat answered after controlTime.
func (x *ListNodesResponse) HasHeartbeatSince(node *NodeStatus, controlTime int64) bool {
	maxAge := time.Duration(x.ControlTime-controlTime) - maxForwardingDelay
	return node.HasHeartbeat && time.Duration(node.HeartbeatAge) < maxAge
}

// HasMassOutage reports whether over a third of the nodes that have not left are offline.
func (x *ListNodesResponse) HasMassOutage() bool {
	var nodeCount, offlineCount int
	for _, node := range x.Nodes {
		facts := fleet.Facts(node.Record.GetFacts())
		if !facts.IsFinal() {
			nodeCount++
		}
		if facts.MatchesState(fleet.StateOffline) {
			offlineCount++
		}
	}
	return 3*offlineCount > nodeCount
}

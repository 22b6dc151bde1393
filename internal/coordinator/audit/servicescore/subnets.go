package servicescore

import (
	"maps"
	"slices"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// The nodes of one subnet probably share a line. Once several of them have failed, their whole pieces are read one at a time.
// That delays the verdicts on a cheater with many nodes in a subnet, but a subnet holds only one piece of each segment.

// maxLineNodeCount bounds that delay, and the recovery of a data centre's subnet from an outage.
const maxLineNodeCount = 16

// subnetChallenge is the last challenge of a whole piece in a subnet.
type subnetChallenge struct {
	alias ids.NodeAlias
	role  Role
}

// isSubnetBusy reports whether the last whole piece in the subnet of node delays one of role. The other role goes first.
func (tracker *Tracker) isSubnetBusy(policy *Policy, node *fleet.Node, role Role, now clustertime.Time) bool {
	last, found := tracker.subnetChallenges[node.Subnet]
	if !found {
		return false
	}
	busyUntil := tracker.nodes[last.alias].scores[last.role].challengedUntil
	if role == last.role {
		busyUntil = busyUntil.Add(policy.GetReportInterval())
	}
	return now < busyUntil
}

// recordSubnetChallenge ignores a node whose subnet is unknown.
func (tracker *Tracker) recordSubnetChallenge(node *fleet.Node, role Role) {
	if node.Subnet != 0 {
		tracker.subnetChallenges[node.Subnet] = subnetChallenge{alias: node.Alias, role: role}
	}
}

// updateContendedSubnets finds the subnets in which several nodes are being tested after a failure.
func (tracker *Tracker) updateContendedSubnets(policy *Policy, nodes *fleet.Table, now clustertime.Time) {
	maps.DeleteFunc(tracker.subnetChallenges, func(_ fleet.SubnetID, last subnetChallenge) bool {
		return now >= tracker.nodes[last.alias].scores[last.role].challengedUntil.Add(policy.GetReportInterval())
	})
	clear(tracker.contendedSubnets)
	hasFailed := func(score *roleScore) bool {
		return score.unservedChallengeBytes > 0 || score.needsFollowUp() || score.firstChallenges.value > 0
	}
	failedCounts := map[fleet.SubnetID]int{}
	for node := range nodes.AllNodes() {
		if node.Subnet != 0 && isComparable(node.Facts&^fleet.Unserving) && tracker.getNode(node).hasScore(hasFailed) {
			failedCounts[node.Subnet]++
		}
	}
	nodeCounts := map[fleet.SubnetID]int{}
	for node := range nodes.AllNodes() {
		if failedCounts[node.Subnet] > 1 && !node.Facts.IsFinal() {
			nodeCounts[node.Subnet]++
		}
	}
	for subnet, nodeCount := range nodeCounts {
		if nodeCount <= maxLineNodeCount {
			tracker.contendedSubnets[subnet] = true
		}
	}
}

// removeContenders keeps, of the candidates in a contended subnet that is not busy, the one that has waited longest. It
// takes the first challengeOrder of any of them. So no node withholds the challenges of another, whatever the budget.
func (tracker *Tracker) removeContenders(policy *Policy, role Role, candidates [][]*fleet.Node, now clustertime.Time) {
	if len(tracker.contendedSubnets) == 0 {
		return
	}
	getChallengeTime := func(node *fleet.Node) clustertime.Time { return tracker.nodes[node.Alias].scores[role].challengedAt }
	selected := map[fleet.SubnetID]*fleet.Node{}
	for _, node := range slices.Concat(candidates...) {
		if !tracker.contendedSubnets[node.Subnet] || tracker.isSubnetBusy(policy, node, role, now) {
			continue
		}
		if other := selected[node.Subnet]; other == nil || getChallengeTime(node) < getChallengeTime(other) {
			selected[node.Subnet] = node
		}
	}
	for order, nodes := range candidates {
		kept := nodes[:0]
		for _, node := range nodes {
			if !tracker.contendedSubnets[node.Subnet] {
				kept = append(kept, node)
			} else if replacement := selected[node.Subnet]; replacement != nil {
				kept = append(kept, replacement)
				delete(selected, node.Subnet)
			}
		}
		candidates[order] = kept
	}
}

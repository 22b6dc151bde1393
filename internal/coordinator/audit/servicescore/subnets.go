package servicescore

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// The nodes of one subnet probably share a line. Once several of them have failed, the subnet is contended, and gets only as
// many whole pieces at once as its measured rate allows. If a challenge fails alone, collisions do not explain the failures, so
// one concurrent round of challenges at the failing nodes follows. Cheaters then gain no time from their number, and a line
// that returns from an outage suffers at most one such round (journal/bugs/shared-lines-3-challenges-of-one-subnet-collide.md).

const (
	// maxLineNodeCount bounds the time for which a node of a contended subnet waits for its challenge.
	maxLineNodeCount = 16
	// An unserved challenge of a concurrent round also counts for the intervals that it has waited, up to maxRoundWeight in all.
	maxRoundWeight = 3
	// A line of fastLineRateMultiple times the minimum rate carries the challenges of maxLineNodeCount nodes, with their idle times.
	fastLineRateMultiple = 5
	// Few challenged pieces exceed largePieceFactor times their mean size.
	largePieceFactor = 8
)

// subnetChallenge is a challenge of a whole piece.
type subnetChallenge struct {
	alias     ids.NodeAlias
	role      Role
	startedAt clustertime.Time
	// mayHaveCollided is set if more challenges than the limit have run during this one.
	mayHaveCollided bool
}

type subnetState struct {
	// isContended is as of the end of the last interval.
	isContended bool
	running     []subnetChallenge
	// The last result was one of lastRole, at lastResultAt.
	lastRole     Role
	lastResultAt clustertime.Time
	// rateMultiple is the highest rate of a served challenge since the last unserved one, in multiples of the minimum rate.
	rateMultiple int
	// isLineSlow is set if the last large served piece had less than fastLineRateMultiple. The line then works and cannot carry a
	// round, so a node takes part in none for the failures of its neighbours.
	isLineSlow bool
	// hasCollision is mayHaveCollided of the last unserved challenge.
	hasCollision bool
	// Before concurrentRoundUntil, the limit does not apply to nodes that have served no large read since a failure.
	concurrentRoundUntil clustertime.Time
}

func (tracker *Tracker) isSubnetContended(node *fleet.Node) bool {
	subnet := tracker.subnets[node.Subnet]
	return subnet != nil && subnet.isContended
}

func (subnet *subnetState) getConcurrencyLimit() int { return max(1, subnet.rateMultiple) }

// countFreeSlots returns the number of whole pieces that role may request now. The other role gets a single slot first.
func (subnet *subnetState) countFreeSlots(policy *Policy, role Role, now clustertime.Time) int {
	if subnet == nil {
		return 1
	}
	if subnet.getConcurrencyLimit() == 1 && role == subnet.lastRole && now < subnet.lastResultAt.Add(policy.GetReportInterval()) {
		return 0
	}
	return max(0, subnet.getConcurrencyLimit()-len(subnet.running))
}

// isInConcurrentRound reports whether a challenge at the node of score is exempt from the concurrency limit.
func (subnet *subnetState) isInConcurrentRound(score *roleScore, now clustertime.Time) bool {
	if subnet == nil || now >= subnet.concurrentRoundUntil {
		return false
	}
	isFailing := score.unservedChallengeBytes > 0 || score.isFailing()
	return isFailing && (score.hasFailedAlone || !subnet.isLineSlow)
}

// recordSubnetChallenge follows the start of a whole piece. It ignores a node whose subnet is unknown.
func (tracker *Tracker) recordSubnetChallenge(node *fleet.Node, role Role, now clustertime.Time) {
	if node.Subnet == 0 {
		return
	}
	subnet := tracker.getSubnet(node.Subnet)
	subnet.takeChallenge(node, role) // Its result was lost.
	subnet.running = append(subnet.running, subnetChallenge{alias: node.Alias, role: role, startedAt: now})
	if len(subnet.running) > subnet.getConcurrencyLimit() {
		for index := range subnet.running {
			subnet.running[index].mayHaveCollided = true
		}
	}
}

func (tracker *Tracker) getSubnet(id fleet.SubnetID) *subnetState {
	if tracker.subnets[id] == nil {
		tracker.subnets[id] = &subnetState{}
	}
	return tracker.subnets[id]
}

// takeChallenge removes the challenge of role at node from the running ones.
func (subnet *subnetState) takeChallenge(node *fleet.Node, role Role) (challenge subnetChallenge, found bool) {
	for index, running := range subnet.running {
		if running.alias == node.Alias && running.role == role {
			subnet.running = slices.Delete(subnet.running, index, index+1)
			return running, true
		}
	}
	return subnetChallenge{}, false
}

// recordSubnetResult ignores the result of a challenge that recordSubnetChallenge has not recorded.
func (tracker *Tracker) recordSubnetResult(policy *Policy, node *fleet.Node, role Role, result ChallengeResult, now clustertime.Time) {
	subnet := tracker.subnets[node.Subnet]
	if subnet == nil {
		return
	}
	ended, found := subnet.takeChallenge(node, role)
	if !found {
		return
	}
	subnet.lastRole = role
	subnet.lastResultAt = now
	if result.VerifiedBytes == result.RequestedBytes {
		subnet.recordRate(policy, result, now.Sub(ended.startedAt))
		return
	}
	subnet.rateMultiple = 0
	subnet.hasCollision = ended.mayHaveCollided
	score := &tracker.getNode(node).scores[role]
	score.hasFailedAlone = score.hasFailedAlone || !ended.mayHaveCollided
	if subnet.isContended && !ended.mayHaveCollided {
		// Each reporter reports in this time, and roleScore.earliestChallengeAt allows no second challenge in it.
		subnet.concurrentRoundUntil = now.Add(policy.Interval * 3 / 4)
	}
}

// recordRate takes a served challenge. reportDelay is the time from its start to its report.
func (subnet *subnetState) recordRate(policy *Policy, served ChallengeResult, reportDelay time.Duration) {
	transferTime := policy.GetTransferTime(served.VerifiedBytes)
	// A smaller piece arrives in time at half of the minimum rate, and so also from a node that trickles. It may also fit into
	// the burst of a slow line. Its reportDelay gives a lower bound of the rate.
	isLarge := transferTime > policy.ResponseTimeout
	duration := max(reportDelay, policy.GetReportInterval())
	if isLarge && served.Duration > 0 {
		duration = served.Duration
	}
	rateMultiple := int(transferTime / duration)
	subnet.rateMultiple = max(subnet.rateMultiple, rateMultiple)
	if isLarge {
		subnet.isLineSlow = rateMultiple < fastLineRateMultiple
	}
}

// updateContendedSubnets finds the subnets in which several nodes are being tested after a failure, or one after a collision.
// It drops the idle others.
func (tracker *Tracker) updateContendedSubnets(policy *Policy, nodes *fleet.Table, now clustertime.Time) {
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
		failedCount := failedCounts[node.Subnet]
		hasCollision := failedCount == 1 && tracker.subnets[node.Subnet] != nil && tracker.subnets[node.Subnet].hasCollision
		if (failedCount > 1 || hasCollision) && !node.Facts.IsFinal() {
			nodeCounts[node.Subnet]++
			tracker.getSubnet(node.Subnet)
		}
	}
	// This timeout applies if a result is lost. It must outlast a large piece, whose collision would otherwise go unnoticed.
	largePieceBytes := min(largePieceFactor*uint64(tracker.meanPieceBytes), ids.MaxSegmentSize/ids.RequiredPieces)
	timeout := policy.ResponseTimeout + policy.GetTransferTime(largePieceBytes) + policy.Interval
	for id, subnet := range tracker.subnets {
		subnet.isContended = nodeCounts[id] > 0 && nodeCounts[id] <= maxLineNodeCount
		subnet.running = slices.DeleteFunc(subnet.running, func(running subnetChallenge) bool { return now.Sub(running.startedAt) >= timeout })
	}
	maps.DeleteFunc(tracker.subnets, func(_ fleet.SubnetID, subnet *subnetState) bool {
		return !subnet.isContended && len(subnet.running) == 0 && now >= subnet.lastResultAt.Add(policy.GetReportInterval())
	})
}

// removeContenders keeps, of the candidates in a contended subnet, those of a concurrent round, or else those that have waited longest
// for its free slots. These take the first challengeOrder of any of them. So no node withholds the challenges of another, whatever the budget.
func (tracker *Tracker) removeContenders(policy *Policy, role Role, candidates [][]*fleet.Node, now clustertime.Time) {
	getScore := func(node *fleet.Node) *roleScore { return &tracker.nodes[node.Alias].scores[role] }
	isWaiting := func(node *fleet.Node) bool {
		return tracker.isSubnetContended(node) && !tracker.subnets[node.Subnet].isInConcurrentRound(getScore(node), now)
	}
	selected := map[fleet.SubnetID][]*fleet.Node{}
	for _, node := range slices.Concat(candidates...) {
		if isWaiting(node) && now >= tracker.subnets[node.Subnet].concurrentRoundUntil {
			selected[node.Subnet] = append(selected[node.Subnet], node)
		}
	}
	for id, nodes := range selected {
		slices.SortStableFunc(nodes, func(left, right *fleet.Node) int {
			return cmp.Compare(getScore(left).slotTakenAt, getScore(right).slotTakenAt)
		})
		selected[id] = nodes[:min(len(nodes), tracker.subnets[id].countFreeSlots(policy, role, now))]
	}
	for order, nodes := range candidates {
		kept := nodes[:0]
		for _, node := range nodes {
			if !isWaiting(node) {
				kept = append(kept, node)
			} else if replacements := selected[node.Subnet]; len(replacements) > 0 {
				kept = append(kept, replacements[0])
				selected[node.Subnet] = replacements[1:]
			}
		}
		candidates[order] = kept
	}
}

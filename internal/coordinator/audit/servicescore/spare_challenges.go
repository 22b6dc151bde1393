package servicescore

import (
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
)

// A node that nobody reads could serve ranges and stall whole pieces until its next routine challenge. A spare challenge
// reads a whole piece earlier, with the budget that all other challenges have left. A reporter runs one at a time, because
// concurrent pieces would fill its downlink and so fail at honest nodes.

// acceptsSpareChallenge reports whether reporter has the capacity for a spare challenge.
func (tracker *Tracker) acceptsSpareChallenge(reporter *reporterState, now clustertime.Time) bool {
	isRunning := reporter.spareAlias != 0 && now < tracker.nodes[reporter.spareAlias].scores[reporter.Role].challengedUntil
	return !isRunning && now >= reporter.congestedUntil
}

// isSpareChallengeDue is false for a loaded node, whose challenge would be extended, and for one that is being tested already.
func (state *nodeState) isSpareChallengeDue(role Role, now clustertime.Time) bool {
	isSuspect := func(score *roleScore) bool { return score.needsFollowUp() || score.firstChallenges.value > 0 }
	return now >= state.spareChallengeAt && !state.isRealReadExempt(role, now) && !state.hasScore(isSuspect)
}

func (tracker *Tracker) postponeSpareChallenge(policy *Policy, node *fleet.Node, now clustertime.Time) {
	tracker.getNode(node).spareChallengeAt = tracker.drawChallengeTime(rangeIntervalCount*policy.Interval, now)
}

// selectSpareCandidate returns the node that has been due for the longest time and can be challenged, if there is one.
func (tracker *Tracker) selectSpareCandidate(
	policy *Policy, role Role, due []*fleet.Node, now clustertime.Time,
) (selected []*fleet.Node) {
	for _, node := range due {
		isEarlier := selected == nil || tracker.nodes[node.Alias].spareChallengeAt < tracker.nodes[selected[0].Alias].spareChallengeAt
		if isEarlier && tracker.subnets[node.Subnet].countFreeSlots(policy, role, now) > 0 {
			selected = append(selected[:0], node)
		}
	}
	return selected
}

package servicescore

import (
	"slices"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// verdictFacts are the facts that a Tracker decides.
const verdictFacts = fleet.Unserving | fleet.PayProtected

// Changes lists, by their new state, the nodes whose verdictFacts differ from their scores.
type Changes struct {
	Unserving, PayProtected, Serving []ids.NodeAlias
}

// CloseInterval updates the scores and the faults of the witnesses. The caller calls it
// once per Policy.Interval.
func (tracker *Tracker) CloseInterval(policy *Policy, members Fleet, now clustertime.Time) (changes Changes) {
	tracker.limitDeadlines(policy, now)
	nodeCounts := map[fleet.RegionID]int{}
	for node := range members.Nodes.AllNodes() {
		if isComparable(node.Facts) && members.GetPieceCount(node.Alias) > 0 {
			nodeCounts[node.Region]++
		}
	}
	tracker.compareWitnesses(policy, members.Nodes, nodeCounts, now)
	isMassFailure := members.IsBreakerOpen || tracker.isMajorityFailing(members) ||
		slices.ContainsFunc(tracker.witnesses, func(witness *witnessState) bool { return witness.isConfirmed })
	for node := range members.Nodes.AllNodes() {
		if node.Facts.IsFinal() {
			continue
		}
		// The cause may be the cluster's, or the load that it puts on the node.
		isCauseUnknown := isMassFailure ||
			tracker.getNode(node).hasScore(func(score *roleScore) bool { return score.hasFailedUnderLoad })
		if isMassFailure || !node.Facts.HasAny(fleet.Contained) {
			tracker.getNode(node).verification = verification{}
		}
		tracker.getNode(node).requestVerification(policy, node, now)
		lacksOnlyRoute := tracker.LacksOnlyWorkersRoute(policy, node, now)
		tracker.closeNodeInterval(node, members, isCauseUnknown || lacksOnlyRoute, now)
		facts := tracker.getNode(node).decideFacts(node, members, isCauseUnknown)
		if facts != 0 && lacksOnlyRoute {
			facts = verdictFacts
		}
		switch facts {
		case node.Facts & verdictFacts:
		case fleet.Unserving:
			changes.Unserving = append(changes.Unserving, node.Alias)
		case verdictFacts:
			changes.PayProtected = append(changes.PayProtected, node.Alias)
		default:
			changes.Serving = append(changes.Serving, node.Alias)
			tracker.lowerScoresAfterMassFailure(node)
		}
	}
	return changes
}

// lowerScoresAfterMassFailure covers a role whose score the failure has left just below ScoreLimit.
// One more unserved read would otherwise cost the node its pay.
func (tracker *Tracker) lowerScoresAfterMassFailure(node *fleet.Node) {
	if node.Facts.HasAny(fleet.PayProtected) {
		for role := range roleCount {
			tracker.getNode(node).scores[role].lowerValues()
		}
	}
}

// isMajorityFailing reports whether over faultyFraction of the online nodes with pieces are failing.
func (tracker *Tracker) isMajorityFailing(members Fleet) bool {
	var nodeCount, failingCount float64
	for node := range members.Nodes.AllNodes() {
		if !isComparable(node.Facts&^fleet.Unserving) || members.GetPieceCount(node.Alias) == 0 {
			continue
		}
		nodeCount++
		if tracker.getNode(node).hasScore((*roleScore).isFailing) {
			failingCount++
		}
	}
	return failingCount > faultyFraction*nodeCount
}

func (state *nodeState) hasScore(matches func(*roleScore) bool) bool {
	return matches(&state.scores[RoleWorker]) || matches(&state.scores[RoleGateway])
}

// decideFacts returns those of verdictFacts that hold for node.
func (state *nodeState) decideFacts(node *fleet.Node, members Fleet, isCauseUnknown bool) fleet.Facts {
	previous := node.Facts & verdictFacts
	hasLostPieces := members.HasLostPieces[node.Alias]
	isUnserving := state.hasScore(func(score *roleScore) bool { return score.isUnserving })
	failsAlone := state.hasScore(func(score *roleScore) bool {
		return score.isolatedFailureCount >= isolatedFailureLimit
	})
	mayBeCongestion := state.hasScore(func(score *roleScore) bool {
		return score.isUnserving && score.includesCongestion
	})
	switch {
	case !isUnserving && !hasLostPieces:
		return 0
	case failsAlone, state.verification.hasFailed():
		return fleet.Unserving
	case previous != 0:
		return previous
	case hasLostPieces || isCauseUnknown || mayBeCongestion:
		return verdictFacts
	default:
		return fleet.Unserving
	}
}

func (tracker *Tracker) closeNodeInterval(node *fleet.Node, members Fleet, isCauseUnknown bool, now clustertime.Time) {
	var runningCounts, routedCounts [roleCount]int
	for _, witness := range tracker.witnesses {
		runningCounts[witness.Role]++
		if witness.hasRouteTo(node.Region) {
			routedCounts[witness.Role]++
		}
	}
	state := tracker.getNode(node)
	if node.Facts.HasAny(fleet.Offline) {
		state.offlineAt = now
	}
	for role := range roleCount {
		score := &state.scores[role]
		if members.IsPaused && !score.isUnserving {
			score.discardReads()
		}
		// A node without a piece to serve, or without a reader, cannot improve by itself.
		if members.GetPieceCount(node.Alias) == 0 || runningCounts[role] == 0 {
			score.hasLargeRead = true
			score.unservedChallengeBytes = 0
			if score.isUnserving {
				score.routineChallengeAt = now // It is tested as soon as that is possible again.
			}
		}
		if score.hasLargeRead && score.unservedChallengeBytes == 0 && node.Facts.HasAny(fleet.PayProtected) {
			score.shortenRecovery()
		}
		cause := score.failureCause
		isFailing := score.closeInterval(intervalConditions{
			witnessCount:       routedCounts[role],
			isChallengeRunning: now < score.challengedUntil,
			acceptsChallenges:  isComparable(node.Facts&^fleet.Unserving) && !members.IsPaused,
		})
		if isCauseUnknown || !score.isUnserving {
			score.isolatedFailureCount = 0
		} else if isFailing && cause != causeCongestion {
			score.isolatedFailureCount = min(score.isolatedFailureCount+1, isolatedFailureLimit)
		}
	}
}

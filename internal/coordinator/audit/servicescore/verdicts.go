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

// CloseInterval updates the scores and the faults of the reporters. The caller calls it
// once per Policy.Interval.
func (tracker *Tracker) CloseInterval(policy *Policy, members Fleet, now clustertime.Time) (changes Changes) {
	tracker.limitDeadlines(policy, now)
	nodeCounts := map[fleet.RegionID]int{}
	tracker.contenderCount = 0
	for node := range members.Nodes.AllNodes() {
		if isComparable(node.Facts) && members.GetPieceCount(node.Alias) > 0 {
			nodeCounts[node.Region]++
			if tracker.getNode(node).hasScore((*roleScore).isContender) {
				tracker.contenderCount++
			}
		}
	}
	tracker.updateContendedSubnets(policy, members.Nodes, now)
	tracker.closeOverloadInterval(members)
	tracker.compareReporters(policy, members.Nodes, nodeCounts, now)
	isMassFailure := members.IsBreakerOpen || tracker.isMajorityFailing(members) ||
		slices.ContainsFunc(tracker.reporters, func(reporter *reporterState) bool { return reporter.isConfirmed })
	for node := range members.Nodes.AllNodes() {
		if node.Facts.IsFinal() {
			continue
		}
		hadCommonCause := tracker.getNode(node).hasCommonCause(node)
		tracker.closeNodeInterval(node, members, isMassFailure, now)
		facts := tracker.getNode(node).decideFacts(node, members, isMassFailure)
		switch facts {
		case node.Facts & verdictFacts:
		case fleet.Unserving:
			changes.Unserving = append(changes.Unserving, node.Alias)
		case verdictFacts:
			changes.PayProtected = append(changes.PayProtected, node.Alias)
		default:
			changes.Serving = append(changes.Serving, node.Alias)
			if hadCommonCause {
				tracker.getNode(node).lowerScores()
			}
		}
	}
	return changes
}

// hasCommonCause reports whether node is unserving because of a mass failure or a congested reporter. It then
// recovers with its first served piece, because the repair of intact pieces would prolong that fault.
func (state *nodeState) hasCommonCause(node *fleet.Node) bool {
	mayBeCongestion := state.hasScore(func(score *roleScore) bool { return score.isUnserving && score.includesCongestion })
	return node.Facts.HasAny(fleet.PayProtected) || mayBeCongestion && !state.failsAlone()
}

func (state *nodeState) failsAlone() bool {
	return state.hasScore(func(score *roleScore) bool { return score.isolatedFailureCount >= isolatedFailureLimit })
}

// lowerScores covers a role whose score a common cause has left just below ScoreLimit.
func (state *nodeState) lowerScores() {
	for role := range roleCount {
		state.scores[role].lowerValues()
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
func (state *nodeState) decideFacts(node *fleet.Node, members Fleet, isMassFailure bool) fleet.Facts {
	previous := node.Facts & verdictFacts
	hasLostPieces := members.HasLostPieces[node.Alias]
	isUnserving := state.hasScore(func(score *roleScore) bool { return score.isUnserving })
	switch {
	case !isUnserving && !hasLostPieces && state.overload.isOverloaded:
		return verdictFacts
	case !isUnserving && !hasLostPieces:
		return 0
	case state.failsAlone():
		return fleet.Unserving
	case previous != 0:
		return previous
	case hasLostPieces || isMassFailure:
		return verdictFacts
	default:
		return fleet.Unserving
	}
}

func (tracker *Tracker) closeNodeInterval(node *fleet.Node, members Fleet, isMassFailure bool, now clustertime.Time) {
	var runningCounts, routedCounts [roleCount]int
	for _, reporter := range tracker.reporters {
		runningCounts[reporter.Role]++
		if reporter.hasRouteTo(node.Region) {
			routedCounts[reporter.Role]++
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
		if score.hasLargeRead && score.unservedChallengeBytes == 0 && state.hasCommonCause(node) {
			score.shortenRecovery()
		}
		cause := score.failureCause
		isFailing := score.closeInterval(intervalConditions{
			reporterCount:      routedCounts[role],
			isChallengeRunning: now < score.challengedUntil || tracker.isSubnetContended(node) && score.needsFollowUp(),
			acceptsChallenges:  isComparable(node.Facts&^fleet.Unserving) && !members.IsPaused,
		})
		if isMassFailure || !score.isUnserving {
			score.isolatedFailureCount = 0
		} else if isFailing && cause != causeCongestion {
			score.isolatedFailureCount = min(score.isolatedFailureCount+1, isolatedFailureLimit)
		}
	}
}

package servicescore

import (
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/audit/schedule"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
)

const (
	// maxPieceChallenges and maxRouteChecks bound the answer to one report. The other
	// nodes and regions are candidates for the next.
	maxPieceChallenges = 256
	maxRouteChecks     = 32
	// maxMassFailureChallenges keeps a backlog of routine challenges from delaying the end of an
	// outage. Those that receive no byte then use a small part of the budget.
	maxMassFailureChallenges = maxPieceChallenges / 2
	// excusedRetryDivisor divides Policy.ChallengeInterval to give the delay after a challenge that the
	// node's load has excused, while that load lasts. Immediate repeats would add to it and use up the budget.
	excusedRetryDivisor = 10
	// surveyNodeCount random nodes are challenged after a node's first refusal. If over a quarter
	// refuse, this reaches nearly all before the first verdict, which depends on their number.
	surveyNodeCount = 4
)

// challengeOrder decides which due challenges are sent if the budget does not cover all.
type challengeOrder int

const (
	// orderSuspect is a node whose pieces count as healthy, although its last interval was failing.
	orderSuspect challengeOrder = iota
	// orderMassFailure has up to maxMassFailureChallenges of the nodes that a mass failure has made unserving.
	orderMassFailure
	// orderRoutine includes the nodes that are recovering.
	orderRoutine
	// orderUnserving is an unserving node that still fails. A few dozen can use the whole budget.
	orderUnserving
	challengeOrderCount
)

// Challenge asks a witness to read from a random piece of a node.
type Challenge struct {
	Alias ids.NodeAlias
	// IsRouteCheck is set for the read of one share from a random node of a region, which
	// tests the witness. Otherwise the whole piece is read, which tests the node.
	IsRouteCheck bool
}

// ChallengeResult is how a node served a Challenge.
type ChallengeResult struct {
	IsRouteCheck                  bool
	RequestedBytes, VerifiedBytes uint64
	// IsRefused is set if the node answered with an error or with wrong bytes.
	IsRefused bool
}

// PlanChallenges returns the challenges that witness is to execute, and their expected traffic.
func (tracker *Tracker) PlanChallenges(
	policy *Policy, witness Witness, members Fleet, now clustertime.Time,
) (challenges []Challenge, expectedBytes float64) {
	reporter := tracker.findWitness(witness)
	if reporter == nil {
		return nil, 0
	}
	tracker.accrueCredit(policy, now)
	challenges = tracker.planRouteChecks(policy, reporter, members, now)
	expectedBytes = float64(len(challenges)) * schedule.ChallengeBytes
	candidates := tracker.listCandidates(policy, reporter, members, now)
	for _, node := range candidates[:min(len(candidates), maxPieceChallenges)] {
		if policy.ChallengeBytesPerSecond > 0 && expectedBytes >= tracker.challengeCredit {
			break
		}
		state := tracker.getNode(node)
		if state.scores[witness.Role].expectsNoBytes {
			expectedBytes += schedule.ChallengeBytes
		} else {
			expectedBytes += tracker.meanPieceBytes
		}
		// The result ends this wait. It runs out only if the witness stops.
		timeout := policy.ResponseTimeout + policy.GetTransferTime(uint64(tracker.meanPieceBytes)) + policy.Interval
		state.challengedUntil = now.Add(timeout)
		challenges = append(challenges, Challenge{Alias: node.Alias})
	}
	tracker.challengeCredit -= expectedBytes
	return challenges, expectedBytes
}

func (tracker *Tracker) accrueCredit(policy *Policy, now clustertime.Time) {
	accrued := policy.ChallengeBytesPerSecond * max(0, now.Sub(tracker.creditedAt)).Seconds()
	limit := policy.ChallengeBytesPerSecond * policy.GetReportInterval().Seconds()
	tracker.challengeCredit = min(tracker.challengeCredit+accrued, limit)
	if policy.ChallengeBytesPerSecond == 0 {
		tracker.challengeCredit = 0
	}
	tracker.creditedAt = now
}

// listCandidates returns the nodes whose piece challenge is due, by challengeOrder and
// otherwise in random order.
func (tracker *Tracker) listCandidates(
	policy *Policy, witness *witnessState, members Fleet, now clustertime.Time,
) []*fleet.Node {
	var candidates [challengeOrderCount][]*fleet.Node
	for node := range members.Nodes.AllNodes() {
		if !isComparable(node.Facts&^fleet.Unserving) || members.GetPieceCount(node.Alias) == 0 {
			continue
		}
		state := tracker.getNode(node)
		score := &state.scores[witness.Role]
		if score.routineChallengeAt == 0 {
			score.routineChallengeAt = now.Add(
				time.Duration(tracker.random.Float64() * float64(policy.ChallengeInterval)),
			)
		}
		if !state.isChallengeDue(witness.Role, now) {
			continue
		}
		isReachable := witness.hasRouteTo(node.Region) || witness.canEndVerdict(policy, node, now)
		if isReachable && !tracker.awaitsSecondWitness(witness, node, score) {
			order := score.getChallengeOrder(node.Facts)
			candidates[order] = append(candidates[order], node)
		}
	}
	for _, nodes := range candidates {
		tracker.shuffleNodes(nodes)
	}
	if failed := candidates[orderMassFailure]; len(failed) > maxMassFailureChallenges {
		candidates[orderMassFailure] = failed[:maxMassFailureChallenges]
		candidates[orderUnserving] = append(candidates[orderUnserving], failed[maxMassFailureChallenges:]...)
	}
	return slices.Concat(candidates[:]...)
}

func (state *nodeState) isChallengeDue(role Role, now clustertime.Time) bool {
	score := &state.scores[role]
	switch {
	case now < state.challengedUntil:
		return false
	case score.hasExcusedRead && !state.isExcused(role, now):
		return true
	default:
		return now >= score.earliestChallengeAt && (score.needsFollowUp() || now >= score.routineChallengeAt)
	}
}

func (score *roleScore) getChallengeOrder(facts fleet.Facts) challengeOrder {
	switch {
	case score.servedStreak > 0 || !score.needsFollowUp():
		return orderRoutine
	case score.isUnserving && facts.HasAny(fleet.PayProtected):
		return orderMassFailure
	case score.isUnserving:
		return orderUnserving
	default:
		return orderSuspect
	}
}

// awaitsSecondWitness reports whether witness is the node's only accuser, and another
// witness of its role can challenge the node instead.
func (tracker *Tracker) awaitsSecondWitness(witness *witnessState, node *fleet.Node, score *roleScore) bool {
	if score.firstAccuser != witness.Name || score.hasSecondAccuser {
		return false
	}
	return slices.ContainsFunc(tracker.witnesses, func(other *witnessState) bool {
		return other != witness && other.Role == witness.Role && other.hasRouteTo(node.Region)
	})
}

// planRouteChecks returns a check of each region once per interval, while any witness has
// failures. A witness with few reads then still shows which regions it reaches.
func (tracker *Tracker) planRouteChecks(
	policy *Policy, witness *witnessState, members Fleet, now clustertime.Time,
) (checks []Challenge) {
	hasFailures := func(other *witnessState) bool { return len(other.failedAt) > 0 || other.faultyIntervalCount > 0 }
	if now < witness.nextRouteCheckAt || !slices.ContainsFunc(tracker.witnesses, hasFailures) {
		return nil
	}
	// Reports arrive twice per interval, and the margin selects every second one.
	witness.nextRouteCheckAt = now.Add(policy.Interval * 3 / 4)
	var nodes []*fleet.Node
	for node := range members.Nodes.AllNodes() {
		if isComparable(node.Facts) && members.GetPieceCount(node.Alias) > 0 {
			nodes = append(nodes, node)
		}
	}
	tracker.shuffleNodes(nodes)
	isChecked := map[fleet.RegionID]bool{}
	for _, node := range nodes {
		if !isChecked[node.Region] && len(checks) < maxRouteChecks {
			isChecked[node.Region] = true
			checks = append(checks, Challenge{Alias: node.Alias, IsRouteCheck: true})
		}
	}
	return checks
}

func (tracker *Tracker) shuffleNodes(nodes []*fleet.Node) {
	tracker.random.Shuffle(len(nodes), func(left, right int) { nodes[left], nodes[right] = nodes[right], nodes[left] })
}

// RecordChallenge records the result of a challenge that witness has executed. Its bytes
// are not load: a node cannot excuse unserved reads by serving challenges.
func (tracker *Tracker) RecordChallenge(
	policy *Policy, witness Witness, node *fleet.Node, result ChallengeResult, now clustertime.Time,
) {
	isServed := result.VerifiedBytes == result.RequestedBytes
	read := NewSingleRead(result.RequestedBytes, isServed)
	if result.IsRefused {
		read = read.MarkRefused()
	}
	score := tracker.addReads(policy, witness, node, read, sourceChallenge, now)
	if result.IsRouteCheck {
		return
	}
	switch {
	case score == nil:
	case isServed:
		tracker.recordLargeRead(policy, score, now)
	default:
		score.hasUnservedChallenge = true
		if result.IsRefused {
			tracker.recordRefusal(witness.Role, score, now)
		}
	}
	const smoothingFactor = 0.25
	pieceBytes := max(float64(result.RequestedBytes), schedule.ChallengeBytes)
	tracker.meanPieceBytes += smoothingFactor * (pieceBytes - tracker.meanPieceBytes)
	state := tracker.getNode(node)
	state.challengedUntil = now
	isExcused := !isServed && !result.IsRefused && state.isExcused(witness.Role, now)
	state.scores[witness.Role].hasExcusedRead = isExcused
	state.scores[witness.Role].expectsNoBytes = result.VerifiedBytes == 0
	// The next report gets the next challenge, whose result then falls into the next interval.
	delay := policy.GetReportInterval() / 2
	if isExcused {
		delay = max(delay, policy.ChallengeInterval/excusedRetryDivisor)
	}
	state.scores[witness.Role].earliestChallengeAt = now.Add(delay)
}

func (tracker *Tracker) recordRefusal(role Role, score *roleScore, now clustertime.Time) {
	if score.refusedStreak == 0 {
		for range surveyNodeCount {
			tracker.nodes[tracker.random.IntN(len(tracker.nodes))].scores[role].routineChallengeAt = now
		}
	}
	score.refusedStreak = min(score.refusedStreak+1, refusalLimit)
}

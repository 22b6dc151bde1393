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
	// maxOutageChallenges keeps a backlog of routine challenges from delaying the end of an
	// outage. Those that receive no byte then use a small part of the budget.
	maxOutageChallenges = maxPieceChallenges / 2
	// An extended challenge adds extendedIntervalCount intervals to Policy.ResponseTimeout. By default that is
	// the minute for which a download waits for a holder that it needs.
	extendedIntervalCount = 6
	// excusedIntervalCount intervals separate the extended challenges that a loaded node serves.
	// Immediate repeats would add to its load and use up the budget.
	excusedIntervalCount = 30
	// rangeBytes is the most that one request of a challenge reads.
	rangeBytes = 128 << 10
	// rangeIntervalCount intervals without a large read make a range challenge due.
	rangeIntervalCount = 60
	// surveyNodeCount random nodes are challenged after a node's first refusal. If over a quarter
	// refuse, this reaches nearly all before the first verdict, which depends on their number.
	surveyNodeCount = 4
)

// challengeOrder decides which due challenges are sent if the budget does not cover all.
type challengeOrder int

const (
	// orderOutage has the unserving nodes that have a common cause or have delivered nothing, up to
	// maxOutageChallenges and half of the budget.
	orderOutage challengeOrder = iota
	// orderSuspect is a node whose pieces count as healthy, although its last interval was failing.
	orderSuspect
	orderRoutine
	// orderRecovering is an unserving node that serves. It recovers whether or not it is challenged again.
	orderRecovering
	// orderUnserving is an unserving node that still fails. A few dozen can use the whole budget.
	orderUnserving
	// orderRange is a node that is due only for a range challenge.
	orderRange
	challengeOrderCount
)

// Challenge asks a witness to read from a random piece of a node.
type Challenge struct {
	Alias ids.NodeAlias
	// IsRouteCheck is set for the read of one share from a random node of a region, which
	// tests the witness. Otherwise the whole piece is read, which tests the node.
	IsRouteCheck bool
	// IsExtended is set if load would excuse an ordinary challenge. The witness then reads one range, and
	// repeats its request for Policy.GetExtendedTimeout. An honest node serves that on a full link.
	IsExtended bool
	// IsRange limits the challenge to one range. Such challenges use spare budget, and postpone no other.
	IsRange bool
}

// ChallengeResult is how a node served a Challenge.
type ChallengeResult struct {
	IsRouteCheck, IsExtended      bool
	RequestedBytes, VerifiedBytes uint64
	// IsRefused is set if the node answered with an error or with wrong bytes.
	IsRefused bool
}

// PlanChallenges returns the challenges that witness is to execute, and their expected traffic
// minus that which earlier challenges have not used.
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
	candidates, reservedCount := tracker.listCandidates(policy, reporter, members, now)
	for index, node := range candidates[:min(len(candidates), maxPieceChallenges)] {
		// Otherwise a witness that always reports just after another could find no credit at any report.
		isReserved := index < reservedCount
		isRange := !tracker.getNode(node).isChallengeDue(witness.Role, now)
		credit := tracker.challengeCredit
		if isRange {
			credit -= policy.getCreditLimit() / 2 // The next witness may have more urgent challenges.
		}
		if policy.ChallengeBytesPerSecond > 0 && expectedBytes >= credit && !isReserved {
			break
		}
		challenges = append(challenges, tracker.startChallenge(policy, witness.Role, node, isRange, now))
		expectedBytes += tracker.getNode(node).scores[witness.Role].chargedBytes
	}
	tracker.challengeCredit -= expectedBytes
	if tracker.crossChecks.areDelegated && reporter.isIsolated() {
		challenges = append(challenges, tracker.drawCrossChecks(reporter, now)...)
	}
	deductedBytes := min(tracker.refundedBytes, expectedBytes)
	tracker.refundedBytes -= deductedBytes
	return challenges, expectedBytes - deductedBytes
}

func (tracker *Tracker) startChallenge(
	policy *Policy, role Role, node *fleet.Node, isRange bool, now clustertime.Time,
) Challenge {
	state := tracker.getNode(node)
	score := &state.scores[role]
	challenge := Challenge{Alias: node.Alias, IsRange: isRange}
	challenge.IsExtended = score.hasExcusedRead || state.isExcused(role, now)
	score.isRangeChallenge = isRange
	timeout := policy.ResponseTimeout
	score.chargedBytes = tracker.meanPieceBytes
	if challenge.IsExtended || isRange {
		score.chargedBytes = min(score.chargedBytes, rangeBytes)
	}
	if challenge.IsExtended {
		timeout = policy.GetExtendedTimeout()
		score.excusedUntil = now.Add(excusedIntervalCount * policy.Interval)
	}
	score.challengedAt = now
	// The result ends this wait. It runs out only if the witness stops.
	score.challengedUntil = now.Add(timeout + policy.GetTransferTime(uint64(score.chargedBytes)) + policy.Interval)
	if score.expectsNoBytes {
		score.chargedBytes = schedule.ChallengeBytes
	}
	return challenge
}

func (tracker *Tracker) accrueCredit(policy *Policy, now clustertime.Time) {
	accrued := policy.ChallengeBytesPerSecond * max(0, now.Sub(tracker.creditedAt)).Seconds()
	tracker.challengeCredit = min(tracker.challengeCredit+accrued, policy.getCreditLimit())
	if policy.ChallengeBytesPerSecond == 0 {
		tracker.challengeCredit = 0
	}
	tracker.creditedAt = now
}

// listCandidates returns the nodes whose piece challenge is due, by challengeOrder and
// otherwise in random order. The first reservedCount have orderOutage.
func (tracker *Tracker) listCandidates(
	policy *Policy, witness *witnessState, members Fleet, now clustertime.Time,
) (due []*fleet.Node, reservedCount int) {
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
		if score.rangeChallengeAt == 0 {
			score.rangeChallengeAt = now.Add(time.Duration(tracker.random.IntN(rangeIntervalCount)) * policy.Interval)
		}
		var order challengeOrder
		switch {
		case state.awaitsChallengeResult(witness.Role, now), now < state.lineIdleUntil:
			continue
		case state.isChallengeDue(witness.Role, now):
			order = score.getChallengeOrder(state.hasCommonCause(node))
		case now >= score.rangeChallengeAt && !score.needsFollowUp():
			order = orderRange
		default:
			continue
		}
		isReachable := witness.hasRouteTo(node.Region) || tracker.canEndVerdict(policy, witness, node, now)
		if isReachable && !tracker.awaitsSecondWitness(witness, node, score) {
			candidates[order] = append(candidates[order], node)
		}
	}
	for _, nodes := range candidates {
		tracker.shuffleNodes(nodes)
	}
	outageCount := maxOutageChallenges
	if policy.ChallengeBytesPerSecond > 0 {
		reportBytes := policy.getCreditLimit() / float64(len(tracker.witnesses))
		outageCount = min(outageCount, max(1, int(reportBytes/2/schedule.ChallengeBytes)))
	}
	if failed := candidates[orderOutage]; len(failed) > outageCount {
		candidates[orderOutage] = failed[:outageCount]
		candidates[orderUnserving] = append(candidates[orderUnserving], failed[outageCount:]...)
	}
	return slices.Concat(candidates[:]...), len(candidates[orderOutage])
}

// awaitsChallengeResult keeps two challenges from competing for the node's link.
func (state *nodeState) awaitsChallengeResult(role Role, now clustertime.Time) bool {
	return now < state.scores[role].challengedUntil || state.hasChallengeTraffic(now)
}

func (state *nodeState) hasChallengeTraffic(now clustertime.Time) bool {
	return state.hasScore(func(score *roleScore) bool { return now < score.challengedUntil && !score.expectsNoBytes })
}

// isChallengeDue ignores range challenges.
func (state *nodeState) isChallengeDue(role Role, now clustertime.Time) bool {
	score := &state.scores[role]
	if score.hasExcusedRead && (now >= score.excusedUntil || !state.isRealReadExcused(role, now)) {
		return true
	}
	hasBackoffEnded := score.firstChallenges.value > 0 && now >= score.backoffUntil
	return now >= score.earliestChallengeAt && (score.needsFollowUp() || hasBackoffEnded || now >= score.routineChallengeAt)
}

func (score *roleScore) getChallengeOrder(hasCommonCause bool) challengeOrder {
	switch {
	case score.isRecovering():
		return orderRecovering
	case !score.needsFollowUp(), score.servedStreak > 0 && !score.isUnserving:
		return orderRoutine
	case score.isUnserving && (score.expectsNoBytes || hasCommonCause):
		return orderOutage
	case score.isUnserving:
		return orderUnserving
	default:
		return orderSuspect
	}
}

// awaitsSecondWitness reports whether witness is the node's last accuser, and another
// witness of its role can challenge the node instead.
func (tracker *Tracker) awaitsSecondWitness(witness *witnessState, node *fleet.Node, score *roleScore) bool {
	if score.lastAccuser != witness.Name {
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

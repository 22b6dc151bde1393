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
	// exemptIntervalCount intervals separate the extended challenges that a loaded node serves.
	// Immediate repeats would add to its load and use up the budget.
	exemptIntervalCount = 30
	// rangeBytes is the most that one request of a challenge reads.
	rangeBytes = 128 << 10
	// rangeIntervalCount intervals without a large read make a range challenge due.
	rangeIntervalCount = 60
	// sampledNodeCount random nodes are challenged after a node's first refusal. If over a quarter
	// refuse, this reaches nearly all before the first verdict, which depends on their number.
	sampledNodeCount = 4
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
	// orderSpare is a node that is due only for a spare challenge.
	orderSpare
	challengeOrderCount
)

// candidate is a node whose challenge is due.
type candidate struct {
	node  *fleet.Node
	order challengeOrder
}

// Challenge asks a reporter to read from a random piece of a node.
type Challenge struct {
	Alias ids.NodeAlias
	// IsRouteCheck is set for the read of one share from a random node of a region, which
	// tests the reporter. Otherwise the whole piece is read, which tests the node.
	IsRouteCheck bool
	// IsExtended is set if load would exempt an ordinary challenge. The reporter then reads one range, and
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
	// Duration is the time that the node took for VerifiedBytes, or 0 if that is unknown.
	Duration time.Duration
}

// PlanChallenges returns the challenges that reporter is to execute, and their expected traffic
// minus that which earlier challenges have not used.
func (tracker *Tracker) PlanChallenges(
	policy *Policy, reporter Reporter, members Fleet, now clustertime.Time,
) (challenges []Challenge, expectedBytes float64) {
	tracked := tracker.findReporter(reporter)
	if tracked == nil {
		return nil, 0
	}
	tracker.accrueCredit(policy, now)
	challenges = tracker.planRouteChecks(policy, tracked, members, now)
	expectedBytes = float64(len(challenges)) * schedule.ChallengeBytes
	candidates, reservedCount := tracker.listCandidates(policy, tracked, members, now)
	for index, candidate := range candidates[:min(len(candidates), maxPieceChallenges)] {
		node := candidate.node
		isRange := candidate.order == orderRange
		isSpare := candidate.order == orderSpare
		// Otherwise a reporter that always reports just after another could find no credit at any report.
		isReserved := index < reservedCount
		credit := tracker.challengeCredit
		if isRange || isSpare {
			credit -= policy.getCreditLimit() / 2 // The next reporter may have more urgent challenges.
		}
		if policy.ChallengeBytesPerSecond > 0 && expectedBytes >= credit && !isReserved {
			break
		}
		challenges = append(challenges, tracker.startChallenge(policy, reporter.Role, node, isRange, now))
		expectedBytes += tracker.getNode(node).scores[reporter.Role].chargedBytes
		if isSpare {
			tracked.spareAlias = node.Alias
		}
	}
	tracker.challengeCredit -= expectedBytes
	if tracker.crossChecks.areDelegated && tracked.isIsolated() {
		challenges = append(challenges, tracker.drawCrossChecks(tracked, now)...)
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
	challenge.IsExtended = score.hasExemptRead || state.isExempt(role, now)
	score.isRangeChallenge = isRange
	timeout := policy.ResponseTimeout
	score.chargedBytes = tracker.meanPieceBytes
	if challenge.IsExtended || isRange {
		score.chargedBytes = min(score.chargedBytes, rangeBytes)
	} else {
		tracker.postponeSpareChallenge(policy, node, now)
	}
	if challenge.IsExtended {
		timeout = policy.GetExtendedTimeout()
		score.exemptUntil = now.Add(exemptIntervalCount * policy.Interval)
	}
	score.challengedAt = now
	// The result ends this wait. It runs out only if the reporter stops.
	score.challengedUntil = now.Add(timeout + policy.GetTransferTime(uint64(score.chargedBytes)) + policy.Interval)
	score.isRoundChallenge = tracker.subnets[node.Subnet].isInConcurrentRound(score, now)
	if !score.isRoundChallenge {
		score.slotTakenAt = now
	}
	if !challenge.IsExtended && !isRange {
		tracker.recordSubnetChallenge(node, role, now)
	}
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
	policy *Policy, reporter *reporterState, members Fleet, now clustertime.Time,
) (due []candidate, reservedCount int) {
	var candidates [challengeOrderCount][]*fleet.Node
	acceptsSpare := tracker.acceptsSpareChallenge(reporter, now)
	for node := range members.Nodes.AllNodes() {
		if !isComparable(node.Facts&^fleet.Unserving) || members.GetPieceCount(node.Alias) == 0 {
			continue
		}
		state := tracker.getNode(node)
		score := &state.scores[reporter.Role]
		if score.routineChallengeAt == 0 {
			score.routineChallengeAt = now.Add(
				time.Duration(tracker.random.Float64() * float64(policy.ChallengeInterval)),
			)
		}
		if score.rangeChallengeAt == 0 {
			score.rangeChallengeAt = now.Add(time.Duration(tracker.random.IntN(rangeIntervalCount)) * policy.Interval)
		}
		if state.spareChallengeAt == 0 {
			state.spareChallengeAt = now.Add(time.Duration(tracker.random.IntN(rangeIntervalCount)) * policy.Interval)
		}
		var order challengeOrder
		switch {
		case state.awaitsChallengeResult(reporter.Role, now), now < state.lineIdleUntil:
			continue
		case state.isChallengeDue(reporter.Role, now):
			order = score.getChallengeOrder(state.hasCommonCause(node))
		case now >= score.rangeChallengeAt && !score.needsFollowUp():
			order = orderRange
		case tracker.isSubnetContended(node) && state.isSpareChallengeDue(reporter.Role, now):
			order = orderRoutine // As a spare challenge it would wait for as long as another node of the subnet fails.
		case acceptsSpare && state.isSpareChallengeDue(reporter.Role, now):
			order = orderSpare
		default:
			continue
		}
		isReachable := reporter.hasRouteTo(node.Region) || tracker.canEndVerdict(policy, reporter, node, now)
		if isReachable && !tracker.awaitsSecondReporter(reporter, node, score) {
			candidates[order] = append(candidates[order], node)
		}
	}
	tracker.removeContenders(policy, reporter.Role, candidates[:orderRange], now)
	for _, nodes := range candidates[:orderSpare] {
		tracker.shuffleNodes(nodes)
	}
	candidates[orderSpare] = tracker.selectSpareCandidate(policy, reporter.Role, candidates[orderSpare], now)
	outageCount := maxOutageChallenges
	if policy.ChallengeBytesPerSecond > 0 {
		reportBytes := policy.getCreditLimit() / float64(len(tracker.reporters))
		outageCount = min(outageCount, max(1, int(reportBytes/2/schedule.ChallengeBytes)))
	}
	if failed := candidates[orderOutage]; len(failed) > outageCount {
		candidates[orderOutage] = failed[:outageCount]
		candidates[orderUnserving] = append(candidates[orderUnserving], failed[outageCount:]...)
	}
	for order, nodes := range candidates {
		for _, node := range nodes {
			due = append(due, candidate{node, challengeOrder(order)})
		}
	}
	return due, len(candidates[orderOutage])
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
	if score.hasExemptRead && (now >= score.exemptUntil || !state.isRealReadExempt(role, now)) {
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

// awaitsSecondReporter reports whether reporter is the node's last failing reporter, and another
// reporter of its role can challenge the node instead.
func (tracker *Tracker) awaitsSecondReporter(reporter *reporterState, node *fleet.Node, score *roleScore) bool {
	if score.lastFailingReporter != reporter.Name {
		return false
	}
	return slices.ContainsFunc(tracker.reporters, func(other *reporterState) bool {
		return other != reporter && other.Role == reporter.Role && other.hasRouteTo(node.Region)
	})
}

// planRouteChecks returns a check of each region once per interval, while any reporter has
// failures. A reporter with few reads then still shows which regions it reaches.
func (tracker *Tracker) planRouteChecks(
	policy *Policy, reporter *reporterState, members Fleet, now clustertime.Time,
) (checks []Challenge) {
	hasFailures := func(other *reporterState) bool { return len(other.failedAt) > 0 || other.faultyIntervalCount > 0 }
	if now < reporter.nextRouteCheckAt || !slices.ContainsFunc(tracker.reporters, hasFailures) {
		return nil
	}
	// Reports arrive twice per interval, and the margin selects every second one.
	reporter.nextRouteCheckAt = now.Add(policy.Interval * 3 / 4)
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

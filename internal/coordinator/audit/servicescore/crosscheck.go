package servicescore

import (
	"math/bits"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
)

const (
	// crossChecksPerReport lets four coordinators confirm an outage with one report each.
	crossChecksPerReport = 8
	// confirmingFailureCount of the last 32 cross-checks confirm an outage. The remainder allows
	// for nodes that failed only once. Random losses on a congested link do not reach it.
	confirmingFailureCount = 30
	// crossCheckBudgetShare times Policy.ChallengeBytesPerSecond is the mean rate of cross-checks.
	crossCheckBudgetShare = 0.25
)

// crossChecks holds the results of the coordinators' piece challenges at nodes that fail a
// reporter which most nodes fail. Heartbeats show that those nodes have a route to the
// coordinators. So if they fail these too, the reporter is not at fault.
type crossChecks struct {
	// results has one bit for each of the last 32, and 1 is a failure.
	results uint32
	// No cross-check is planned before nextAt.
	nextAt clustertime.Time
	// areDelegated is set while most nodes fail every worker and every gateway. Nobody can then read
	// those pieces, whatever the coordinators receive, so the reporters' own challenges supply the results.
	areDelegated bool
}

// PlanCrossChecks returns the piece challenges that a coordinator is to execute.
func (tracker *Tracker) PlanCrossChecks(now clustertime.Time) []Challenge {
	if tracker.crossChecks.areDelegated {
		return nil
	}
	for _, index := range tracker.random.Perm(len(tracker.reporters)) {
		if reporter := tracker.reporters[index]; reporter.failsOnMostNodes {
			return tracker.drawCrossChecks(reporter, now)
		}
	}
	return nil
}

func (tracker *Tracker) drawCrossChecks(reporter *reporterState, now clustertime.Time) (challenges []Challenge) {
	if now < tracker.crossChecks.nextAt {
		return nil
	}
	aliases := reporter.listUnansweredAliases()
	for _, index := range tracker.random.Perm(len(aliases))[:min(len(aliases), crossChecksPerReport)] {
		alias := aliases[index]
		challenges = append(challenges, Challenge{Alias: alias, IsExtended: now < tracker.nodes[alias].loadedUntil})
	}
	return challenges
}

// recordDelegatedCrossCheck counts a piece challenge at a node that has failed reporter before.
func (tracker *Tracker) recordDelegatedCrossCheck(
	policy *Policy, reporter Reporter, node *fleet.Node, result ChallengeResult, now clustertime.Time,
) {
	tracked := tracker.findReporter(reporter)
	if !tracker.crossChecks.areDelegated || result.IsRouteCheck || tracked == nil {
		return
	}
	if _, wasUnanswered := tracked.unansweredAt[node.Alias]; wasUnanswered {
		tracker.RecordCrossCheck(policy, node, result, now)
	}
}

// failsEveryReporter reports whether most nodes fail each reporter, and both roles have one.
func (tracker *Tracker) failsEveryReporter() bool {
	var hasReporter [roleCount]bool
	for _, reporter := range tracker.reporters {
		if !reporter.failsOnMostNodes {
			return false
		}
		hasReporter[reporter.Role] = true
	}
	return hasReporter[RoleWorker] && hasReporter[RoleGateway]
}

// RecordCrossCheck records the result of a challenge of PlanCrossChecks. It changes no node's score.
func (tracker *Tracker) RecordCrossCheck(
	policy *Policy, node *fleet.Node, result ChallengeResult, now clustertime.Time,
) {
	checks := &tracker.crossChecks
	if policy.ChallengeBytesPerSecond > 0 {
		seconds := float64(result.VerifiedBytes) / (crossCheckBudgetShare * policy.ChallengeBytesPerSecond)
		checks.nextAt = max(checks.nextAt, now).Add(time.Duration(seconds * float64(time.Second)))
	}
	isExemptByLoad := !result.IsRefused && !result.IsExtended && tracker.IsLoaded(node, now)
	isExempt := node.Facts.HasAny(fleet.Offline) || isExemptByLoad
	checks.results <<= 1
	if result.VerifiedBytes != result.RequestedBytes && !isExempt {
		checks.results |= 1
	}
}

// applyCrossChecks sets isConfirmed for each reporter.
func (tracker *Tracker) applyCrossChecks(policy *Policy, now clustertime.Time) {
	if !slices.ContainsFunc(tracker.reporters, func(reporter *reporterState) bool { return reporter.failsOnMostNodes }) {
		tracker.crossChecks.results = 0
	}
	tracker.crossChecks.areDelegated = tracker.failsEveryReporter()
	isOutageConfirmed := bits.OnesCount32(tracker.crossChecks.results) >= confirmingFailureCount
	isServed := func(reporter *reporterState) bool { return policy.isRecent(reporter.servedAt, now) }
	isAnyServed := slices.ContainsFunc(tracker.reporters, isServed)
	for _, reporter := range tracker.reporters {
		// The outage does not explain why the remaining nodes serve only other reporters.
		hasOwnFault := isAnyServed && !isServed(reporter)
		reporter.isConfirmed = isOutageConfirmed && reporter.failsOnMostNodes && !hasOwnFault
		if reporter.isConfirmed {
			reporter.baseline = 0
		}
	}
}

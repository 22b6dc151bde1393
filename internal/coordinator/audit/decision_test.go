package audit

import (
	"testing"

	"github.com/nimbara/nimbara/internal/coordinator/audit/schedule"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
)

func TestDecideAttempt(t *testing.T) {
	const (
		passed   = reputation.OutcomePassed
		timeout  = reputation.OutcomeUnanswered
		notFound = reputation.OutcomeNotFound
		withheld = reputation.OutcomeWithheld
	)
	var (
		issued  = evidence{kind: kindIssued, expiry: timeout}
		recent  = evidence{kind: kindPending, expiry: timeout}
		overdue = evidence{kind: kindPending, expiry: timeout, isOverdue: true}
		expired = evidence{kind: kindPending, expiry: withheld, isOverdue: true}
		recheck = evidence{kind: kindRecheck, expiry: timeout}

		untried   = fallbackResult{}
		running   = fallbackResult{isRunning: true}
		tried     = fallbackResult{hasAttempted: true, timeoutCount: fallbackAttemptLimit - 1}
		exhausted = fallbackResult{hasAttempted: true, timeoutCount: fallbackAttemptLimit}
		proven    = fallbackResult{hasAttempted: true, answer: passed}
		denied    = fallbackResult{hasAttempted: true, answer: notFound}
	)
	for index, test := range []struct {
		challenge            evidence
		answer               reputation.Outcome
		cause                timeoutCause
		fallback             fallbackResult
		expected             decision
		expectedOutcome      reputation.Outcome
		expectedAttributable bool
	}{
		{issued, passed, causeNode, untried, decisionAnswered, passed, true},
		{issued, notFound, causeRoute, untried, decisionAnswered, notFound, true},
		{recheck, notFound, causeRegion, untried, decisionAnswered, notFound, true},
		{recheck, notFound, causeWorker, untried, decisionAnswered, notFound, false},
		{recheck, passed, causeCluster, untried, decisionAnswered, passed, false},

		{issued, timeout, causeNode, untried, decisionTimedOut, timeout, true},
		{issued, timeout, causeWorker, untried, decisionExempt, timeout, false},
		{issued, timeout, causeRoute, untried, decisionExempt, timeout, false},
		{recent, timeout, causeNode, untried, decisionTimedOut, timeout, true},

		{overdue, timeout, causeNode, untried, decisionNeedsRouteCheck, timeout, true},
		{overdue, timeout, causeNode, running, decisionTimedOut, timeout, true},
		{overdue, timeout, causeNode, exhausted, decisionTimedOut, timeout, true},
		{overdue, timeout, causeNode, proven, decisionExempt, timeout, false},
		{overdue, timeout, causeNode, denied, decisionAnsweredToCoordinator, notFound, true},

		{expired, timeout, causeNode, tried, decisionNeedsConfirmation, timeout, true},
		{expired, timeout, causeNode, running, decisionTimedOut, timeout, true},
		{expired, timeout, causeNode, exhausted, decisionExpired, withheld, true},
		{expired, timeout, causeNode, proven, decisionExempt, timeout, false},
		{expired, timeout, causeRegion, untried, decisionNeedsRouteCheck, timeout, true},
		{expired, timeout, causeRegion, exhausted, decisionTimedOut, timeout, true},
		{expired, timeout, causeOffline, exhausted, decisionTimedOut, timeout, true},
		{expired, timeout, causeCluster, exhausted, decisionExempt, timeout, false},

		{recheck, timeout, causeNode, tried, decisionNeedsConfirmation, timeout, false},
		{recheck, timeout, causeNode, exhausted, decisionExpired, timeout, true},
		{recheck, timeout, causeNode, proven, decisionAnsweredToCoordinator, passed, true},
		{recheck, timeout, causeRegion, exhausted, decisionTimedOut, timeout, false},
		{recheck, timeout, causeOffline, exhausted, decisionTimedOut, timeout, false},
	} {
		known := test.challenge
		known.answer = test.answer
		known.cause = test.cause
		known.fallback = test.fallback
		actual := decideAttempt(known)
		outcome, isAttributable := applyDecision(actual, known)
		if actual != test.expected || outcome != test.expectedOutcome || isAttributable != test.expectedAttributable {
			t.Errorf("row %d: %+v gives decision %d, %s and attributable=%t, expected %d, %s and %t", index, known,
				actual, outcome, isAttributable, test.expected, test.expectedOutcome, test.expectedAttributable)
		}
	}
}

func TestFindCause(t *testing.T) {
	type change func(*roundConditions, *reportedAttempt)
	for name, test := range map[string]struct {
		expected timeoutCause
		change   change
	}{
		"no exemption":    {causeNode, func(*roundConditions, *reportedAttempt) {}},
		"breaker open":    {causeCluster, func(round *roundConditions, _ *reportedAttempt) { round.breaker.Open = true }},
		"reached no node": {causeWorker, func(round *roundConditions, _ *reportedAttempt) { clear(round.reachedAliases) }},
		"node offline":    {causeOffline, func(_ *roundConditions, attempt *reportedAttempt) { attempt.NodeOnline = false }},
		"one worker so far": {causeRoute, func(_ *roundConditions, attempt *reportedAttempt) {
			attempt.confirmation = unconfirmed
		}},
		"reached only this node": {causeWorker, func(round *roundConditions, _ *reportedAttempt) {
			round.reachedAliases = map[ids.NodeAlias]bool{subject: true}
		}},
		"region unreachable": {causeRegion, func(round *roundConditions, attempt *reportedAttempt) {
			round.unreachableRegions = []fleet.RegionID{attempt.node.Region}
		}},
	} {
		conditions := &roundConditions{
			breaker:        schedule.BreakerState{RecentCount: testNodeCount},
			reachedAliases: map[ids.NodeAlias]bool{subject + 1: true},
		}
		attempt := &reportedAttempt{
			Attempt:        reputation.Attempt{NodeOnline: true},
			node:           &fleet.Node{Alias: subject},
			nodeReputation: &reputation.Record{Pending: []reputation.PendingChallenge{{}}},
		}
		test.change(conditions, attempt)
		if actual := conditions.findCause(attempt); actual != test.expected {
			t.Errorf("%s: cause is %d, expected %d", name, actual, test.expected)
		}
	}
}

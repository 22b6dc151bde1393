package audit

import (
	"strings"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/reputation"
)

// newUnroutedHarness returns a harness whose workers cannot reach subject, and in which a
// pending challenge that fails leads to disqualification within 45 minutes.
func newUnroutedHarness(t *testing.T, answerCoordinators behavior) *harness {
	h := newHarness(t, 50)
	h.setSetting("containment.deadline", "15m")
	h.setSetting("reputation.disqualify_delay", "5m")
	h.setSetting("node.offline_disqualify_after", "40m")
	h.runFor(3 * time.Minute)
	h.behaviors[subject], h.fallbackBehaviors[subject] = answerAlways(reputation.OutcomeUnanswered), answerCoordinators
	return h
}

func TestNodeThatOnlyCoordinatorsReachIsUnpaidButNeverFails(t *testing.T) {
	h := newUnroutedHarness(t, answerAlways(reputation.OutcomePassed))
	h.runFor(15 * time.Minute)
	for range 4 {
		alerts := h.getStatus().Alerts
		if len(alerts) != 1 || !strings.Contains(alerts[0], "route") {
			t.Fatalf("alerts are %q, expected one about the route", alerts)
		}
		h.failOver()
		for range 12 * time.Minute / stepDuration {
			h.runFor(stepDuration)
			facts := h.getFacts(subject)
			nodeReputation := h.getReputation()
			if nodeReputation.Failed > 0 || nodeReputation.Status != reputation.StatusGood ||
				!facts.HasAny(fleet.ContainmentOverdue) {
				t.Fatalf("facts are %b and the reputation is %+v, expected an overdue pending challenge and no failure",
					facts, nodeReputation)
			}
		}
	}
	clear(h.behaviors)
	h.runFor(2 * time.Minute)
	h.requireNoPenalty()
	if alerts := h.getStatus().Alerts; len(alerts) > 0 {
		t.Errorf("alerts are %q after the route has returned, expected none", alerts)
	}
}

func TestRefusingWorkersDoesNotEscapeAnAudit(t *testing.T) {
	for cause, answer := range map[reputation.Outcome]behavior{
		reputation.OutcomeDeadlineExceeded: answerAlways(reputation.OutcomeUnanswered),
		reputation.OutcomeNotFound:         answerAlways(reputation.OutcomeNotFound),
	} {
		t.Run(cause.String(), func(t *testing.T) {
			h := newUnroutedHarness(t, answer)
			h.setSetting("node.offline_disqualify_after", "24h")
			h.runUntil("disqualified",
				45*time.Minute, func() bool { return h.getFacts(subject).HasAny(fleet.Disqualified) })
			if actual := h.getReputation().Failures[0].Cause; actual != cause {
				t.Errorf("the first failure is %s, expected %s", actual, cause)
			}
		})
	}
}

func TestProofToCoordinatorExemptsNoOtherPendingChallenge(t *testing.T) {
	h := newUnroutedHarness(t, func(challenge reputation.Challenge) reputation.Outcome {
		if getSegmentIndex(challenge)%2 == 0 {
			return reputation.OutcomePassed
		}
		return reputation.OutcomeUnanswered
	})
	h.runUntil("suspended", 35*time.Minute, func() bool { return h.getReputation().Status != reputation.StatusGood })
	for _, failure := range h.getReputation().Failures {
		if getSegmentIndex(failure.Challenge)%2 == 0 {
			t.Errorf("%+v failed, although the node proved it to a coordinator", failure)
		}
	}
}

func TestTimeoutIsNotConfirmedByOneAttemptOrByNone(t *testing.T) {
	attemptCounts := map[reputation.ChallengeID]int{}
	for name, answer := range map[string]behavior{
		"no coordinator attempts": answerAlways(reputation.OutcomeVoid),
		"the node restarts": func(challenge reputation.Challenge) reputation.Outcome {
			if attemptCounts[challenge.ID]++; attemptCounts[challenge.ID] <= fallbackAttemptLimit {
				return reputation.OutcomeUnanswered
			}
			return reputation.OutcomePassed
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newUnroutedHarness(t, answer)
			h.runFor(25 * time.Minute)
			if nodeReputation := h.getReputation(); nodeReputation.Failed > 0 ||
				nodeReputation.Status != reputation.StatusGood {
				t.Errorf("the reputation is %+v, expected no failure", nodeReputation)
			}
		})
	}
}

func TestRecheckIsPassedThroughCoordinators(t *testing.T) {
	h := newUnroutedHarness(t, answerAlways(reputation.OutcomePassed))
	h.behaviors[subject] = answerAlways(reputation.OutcomeNotFound)
	h.runUntil("suspended", 10*time.Minute, func() bool { return h.getReputation().IsSuspended() })
	h.behaviors[subject] = answerAlways(reputation.OutcomeUnanswered)
	h.runUntil("a verdict", 10*time.Minute, func() bool { return !h.getReputation().IsSuspended() })
	if nodeReputation := h.getReputation(); nodeReputation.Status != reputation.StatusGood {
		t.Errorf("the reputation is %+v, expected the node to be reinstated", nodeReputation)
	}
}

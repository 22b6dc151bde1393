package audit

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/proto/auditpb"
	"github.com/nimbara/nimbara/proto/controlpb"
)

func isSubject(alias ids.NodeAlias) bool { return alias == subject }

func (h *harness) hasAlert(text string) bool {
	return slices.ContainsFunc(h.getStatus().Alerts, func(alert string) bool { return strings.Contains(alert, text) })
}

func (h *harness) requireEveryNodeEligible() {
	h.t.Helper()
	for alias := ids.NodeAlias(1); alias <= testNodeCount; alias++ {
		if facts := h.getFacts(alias); !facts.IsEligible() {
			h.t.Fatalf("node %d has the facts %b, expected it to be eligible", alias, facts)
		}
	}
	if status := h.getStatus(); status.BreakerOpen {
		h.t.Fatalf("status is %v, expected a closed circuit breaker", status)
	}
}

func TestOneWorkersBrokenRouteContainsNoNode(t *testing.T) {
	const regionCount = 7
	for expectedAlert, isUnrouted := range map[string]func(ids.NodeAlias) bool{
		"most nodes":                          func(ids.NodeAlias) bool { return true },
		`the regions ["region-0" "region-1"]`: func(alias ids.NodeAlias) bool { return alias%regionCount < 2 },
	} {
		t.Run(expectedAlert, func(t *testing.T) {
			h := newHarness(t, 50)
			for alias := ids.NodeAlias(1); alias <= testNodeCount; alias++ {
				rule := &controlpb.RegionRule{
					Cidr: h.core.GetNode(alias).ObservedIp + "/32", Region: fmt.Sprint("region-", alias%regionCount),
				}
				h.proposeOperator(
					&controlpb.OperatorCommand{
						Operation: &controlpb.OperatorCommand_SetRegionRule{SetRegionRule: rule},
					},
				)
			}
			faulty, routed := &testWorker{name: "faulty"}, &testWorker{name: "routed"}
			h.runWorkers(time.Minute, h.requireEveryNodeEligible, faulty, routed)
			faulty.isUnrouted = isUnrouted
			h.runWorkers(time.Minute, h.requireEveryNodeEligible, faulty, routed)
			if !h.hasAlert(`worker "faulty" has failed to read from ` + expectedAlert) {
				t.Fatalf("alerts are %q after a minute, expected one that names the worker", h.getStatus().Alerts)
			}
			h.runWorkers(10*time.Minute, func() {
				if status := h.getStatus(); status.OwedChallenges > 0 || status.UncoveredNodes > 0 {
					t.Fatalf("status is %v, expected the other worker to audit the unrouted nodes", status)
				}
			}, faulty, routed)
			faulty.isUnrouted = nil
			faulty.challengeCount = 0
			h.runWorkers(3*time.Minute, h.requireEveryNodeEligible, faulty, routed)
			if alerts := h.getStatus().Alerts; len(alerts) > 0 || faulty.challengeCount == 0 {
				t.Fatalf("alerts are %q and the worker sent %d challenges, expected no alert and some challenges",
					alerts, faulty.challengeCount)
			}
		})
	}
}

func TestSecondWorkerConfirmsATimeout(t *testing.T) {
	h := newHarness(t, 50)
	workers := []*testWorker{{name: "first"}, {name: "second"}}
	h.runWorkers(time.Minute, h.requireEveryNodeEligible, workers...)
	workers[0].isUnrouted = isSubject
	h.runWorkers(5*time.Minute, h.requireEveryNodeEligible, workers...)
	workers[1].isUnrouted = isSubject
	h.runWorkers(time.Minute, func() {}, workers...)
	if facts := h.getFacts(subject); !facts.HasAny(fleet.Contained) {
		t.Fatalf("facts are %b, expected containment", facts)
	}
}

func TestLoadExemptsNoPendingChallengeAndNoRecheck(t *testing.T) {
	h := newHarness(t, 50)
	worker := &testWorker{name: "only", reads: []*auditpb.NodeReads{{
		Alias: uint32(subject), ServedCount: 5, BusyCount: 20,
		ServedBytes: 600_000, UnservedBytes: 2_400_000, OtherBytes: 600_000,
	}}}
	h.runWorkers(time.Minute, h.requireEveryNodeEligible, worker)
	h.behaviors[subject] = dropSegments(30, reputation.OutcomeUnanswered)
	h.setSetting("reputation.disqualify_delay", "10m")
	for !h.hasPending() {
		h.runWorkers(5*time.Second, func() {}, worker)
	}
	h.runWorkers(11*time.Minute, h.waitForFallbackAttempts, worker)
	h.requireUnhealthy(isSubject)
	h.runWorkers(time.Hour, h.waitForFallbackAttempts, worker)
	if actual := h.getReputation(); actual.Status != reputation.StatusDisqualified {
		t.Fatalf("reputation is %+v, expected a disqualification despite the load", actual)
	}
}

func TestUnservingNodeStaysUnhealthyAcrossAFailoverUntilItServes(t *testing.T) {
	h := newHarness(t, 50)
	h.setSetting("service.challenge_interval", "5m")
	worker := &testWorker{name: "only", refusesPieces: isSubject}
	requireUnserving := func() {
		if facts := h.getFacts(subject); facts.IsHealthy() || facts.IsPaid() || !facts.HasAny(fleet.Unserving) {
			t.Fatalf("facts are %b, expected the node to be unserving, unhealthy and unpaid", facts)
		}
	}
	h.runWorkers(10*time.Minute, func() {}, worker)
	h.failOver()
	h.runWorkers(15*time.Minute, requireUnserving, worker)
	worker.refusesPieces = nil
	h.runWorkers(2*time.Minute, requireUnserving, worker)
	h.runWorkers(3*time.Minute, func() {}, worker)
	h.requireEveryNodeEligible()
	h.requireNoPenalty()
}

func TestRepeatedServiceReportCountsOnce(t *testing.T) {
	h := newHarness(t, 2)
	view, _ := h.core.GetView()
	request := &auditpb.ReportServiceRequest{Sequence: 1, Nodes: []*auditpb.NodeReads{
		{Alias: uint32(subject), OtherBytes: 2_000_000}, {Alias: 1 << 30, OtherBytes: 1},
	}}
	for index, expectedLoaded := range []bool{true, false, true} {
		request.Incarnation = uint64(index / 2)
		h.groups.AdvanceTime(time.Minute)
		_, err := h.service.ReportService(t.Context(), request)
		testcheck.RequireNoError(t, err)
		current := h.service.term.Load()
		current.mutex.Lock()
		isLoaded := current.scores.IsLoaded(view.Nodes.GetNode(subject), h.service.getTime(current))
		current.mutex.Unlock()
		if isLoaded != expectedLoaded {
			t.Fatalf("loaded is %t after report %d, expected %t", isLoaded, index, expectedLoaded)
		}
	}
}

// Whatever the node serves to others, its pay is neither lost nor earned before a worker reaches it. It is overdue,
// and so unpaid, only if it answers no coordinator either.
func TestPayOfANodeThatNoWorkerReachesIsDeferred(t *testing.T) {
	for _, fallbackOutcome := range []reputation.Outcome{reputation.OutcomePassed, reputation.OutcomeUnanswered} {
		t.Run(fallbackOutcome.String(), func(t *testing.T) {
			h := newHarness(t, 50)
			h.fallbackBehaviors[subject] = answerAlways(fallbackOutcome)
			worker := &testWorker{name: "worker"}
			gateway := &testWorker{name: "gateway", isGateway: true}
			runWithPayCheck := func(duration time.Duration, mayBePaid bool) {
				h.runWorkers(duration, func() {
					h.waitForFallbackAttempts()
					facts := h.getFacts(subject)
					if fallbackOutcome == reputation.OutcomeUnanswered {
						facts &^= fleet.ContainmentOverdue
					}
					if !facts.IsPayDeferred() && (!mayBePaid || !facts.IsPaid()) {
						t.Fatalf("facts are %b, expected deferred pay", facts)
					}
				}, worker, gateway)
			}
			h.runWorkers(time.Minute, h.requireEveryNodeEligible, worker, gateway)
			worker.isUnrouted = isSubject
			runWithPayCheck(5*time.Minute, true)
			for range 12 {
				h.failOver()
				runWithPayCheck(2*time.Minute, false)
			}
			h.requireUnhealthy(isSubject)
			isOverdue := h.getFacts(subject).HasAny(fleet.ContainmentOverdue)
			if expected := fallbackOutcome == reputation.OutcomeUnanswered; isOverdue != expected {
				t.Fatalf("overdue is %t, expected %t", isOverdue, expected)
			}
			worker.isUnrouted = nil
			runWithPayCheck(10*time.Minute, true)
			h.requireEveryNodeEligible()
			h.requireNoPenalty()
		})
	}
}

func TestProofToACoordinatorDefersThePayOfANodeThatWasOverdueFirst(t *testing.T) {
	h := newHarness(t, 50)
	h.setSetting("containment.overdue", "1m")
	worker := &testWorker{name: "worker"}
	h.runWorkers(time.Minute, h.requireEveryNodeEligible, worker)
	worker.isUnrouted = isSubject
	wasOverdue := false
	h.runWorkers(15*time.Minute, func() {
		h.waitForFallbackAttempts()
		wasOverdue = wasOverdue || h.getFacts(subject).HasAny(fleet.ContainmentOverdue)
	}, worker)
	if facts := h.getFacts(subject); !wasOverdue || !facts.IsPayDeferred() {
		t.Errorf("facts are %b and wasOverdue is %t, expected deferred pay after an overdue challenge", facts, wasOverdue)
	}
}

func TestWorkerThatCannotDialDoesNotPreventContainment(t *testing.T) {
	h := newHarness(t, 50)
	faulty := &testWorker{name: "faulty"}
	workers := []*testWorker{{name: "working"}, faulty}
	h.runWorkers(time.Minute, h.requireEveryNodeEligible, workers...)
	h.behaviors[subject] = answerAlways(reputation.OutcomeUnanswered)
	faulty.cannotDial = isSubject
	// A new challenge goes to either worker.
	for minute := 0; minute < 60 && !h.hasPending(); minute++ {
		h.runWorkers(time.Minute, func() {}, workers...)
	}
	h.runWorkers(3*time.Minute, func() {}, workers...)
	if facts := h.getFacts(subject); !facts.HasAny(fleet.Contained) {
		t.Fatalf("facts are %b with %d pending challenges, expected containment", facts, len(h.getReputation().Pending))
	}
	h.runWorkers(15*time.Minute, func() {}, workers...)
	if facts := h.getFacts(subject); !facts.HasAny(fleet.ContainmentOverdue) {
		t.Fatalf("facts are %b with the pending challenges %+v, expected an overdue one", facts, h.getReputation().Pending)
	}
}

func TestWorkerThatCannotDialAndLeasesFirstDoesNotTakeEveryChallenge(t *testing.T) {
	h := newHarness(t, 50)
	faulty := &testWorker{name: "faulty"}
	working := &testWorker{name: "working"}
	h.runWorkers(time.Minute, h.requireEveryNodeEligible, faulty, working)
	h.behaviors[subject] = answerAlways(reputation.OutcomeUnanswered)
	faulty.cannotDial = isSubject
	for elapsed := time.Duration(0); elapsed < 5*time.Minute; elapsed += 5 * time.Second {
		h.groups.AdvanceTime(5 * time.Second)
		h.runWorkerTurn(faulty)
		h.runWorkerTurn(working)
	}
	if facts := h.getFacts(subject); !facts.HasAny(fleet.Contained) {
		t.Fatalf("facts are %b with %d pending challenges, expected containment", facts, len(h.getReputation().Pending))
	}
}

func TestWorkerInARestartLoopDoesNotPreventContainment(t *testing.T) {
	h := newHarness(t, 50)
	workers := []*testWorker{{name: "restarting", crashesAtTimeouts: true}, {name: "working"}}
	h.runWorkers(time.Minute, h.requireEveryNodeEligible, workers...)
	h.behaviors[subject] = answerAlways(reputation.OutcomeUnanswered)
	h.runWorkers(10*time.Minute, func() {}, workers...)
	if facts := h.getFacts(subject); !facts.HasAny(fleet.Contained) {
		t.Fatalf("facts are %b with %d pending challenges, expected containment", facts, len(h.getReputation().Pending))
	}
}

// With all its challenges open, the node gets no new one, at which the second worker could show that it works again.
func TestWorkerThatRecoversEndsTheContainmentOfANodeThatOnlyItReaches(t *testing.T) {
	h := newHarness(t, 50)
	unrouted := &testWorker{name: "unrouted"}
	recovering := &testWorker{name: "recovering"}
	h.runWorkers(time.Minute, h.requireEveryNodeEligible, unrouted, recovering)
	unrouted.isUnrouted = isSubject
	recovering.cannotDial = isSubject
	h.runWorkers(40*time.Minute, h.waitForFallbackAttempts, unrouted, recovering)
	recovering.cannotDial = nil
	isReleased := false
	h.runWorkers(8*time.Minute, func() { isReleased = isReleased || !h.getFacts(subject).HasAny(fleet.Contained) }, unrouted, recovering)
	if !isReleased {
		t.Fatalf("the node is contained with %d pending challenges, expected the second worker to repeat them", len(h.getReputation().Pending))
	}
}

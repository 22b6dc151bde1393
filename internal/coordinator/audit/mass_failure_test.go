package audit

import (
	"fmt"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/proto/auditpb"
)

const majorityCount = testNodeCount * 9 / 10

func isInMajority(alias ids.NodeAlias) bool { return alias <= majorityCount }

func (h *harness) setBehaviors(nodeCount ids.NodeAlias, outcome reputation.Outcome) {
	for index := range nodeCount {
		h.behaviors[index+1] = answerAlways(outcome)
	}
}

func (h *harness) requireEveryNodePaid() {
	h.t.Helper()
	for alias := ids.NodeAlias(1); alias <= testNodeCount; alias++ {
		if facts := h.getFacts(alias); !facts.IsPaid() {
			h.t.Fatalf("node %d has facts %b, expected it to be paid", alias, facts)
		}
	}
}

func (h *harness) requireUnhealthy(isExpected func(ids.NodeAlias) bool) {
	h.t.Helper()
	for alias := ids.NodeAlias(1); alias <= testNodeCount; alias++ {
		if isHealthy := h.getFacts(alias).IsHealthy(); isHealthy == isExpected(alias) {
			h.t.Fatalf("healthy is %t for node %d, expected %t", isHealthy, alias, !isHealthy)
		}
	}
}

func (h *harness) countFailures() (failureCount uint64) {
	for alias := ids.NodeAlias(1); alias <= testNodeCount; alias++ {
		failureCount += h.state.GetReputation(alias).Failed
	}
	return failureCount
}

func TestMajorityThatFailsAuditsLosesOnlyHealth(t *testing.T) {
	h := newHarness(t, 100)
	worker := &testWorker{name: "only"}
	h.setBehaviors(majorityCount, reputation.OutcomeNotFound)
	// Failures count until the circuit breaker has enough results to open.
	h.runUntil("an open circuit breaker", time.Minute, func() bool { return h.getStatus().BreakerOpen })
	expectedFailureCount := h.countFailures()
	h.runWorkers(6*time.Minute, h.requireEveryNodePaid, worker)
	h.requireUnhealthy(isInMajority)
	h.failOver()
	h.runWorkers(time.Minute, func() { h.requireUnhealthy(isInMajority) }, worker)
	clear(h.behaviors)
	h.runWorkers(3*time.Minute, h.requireEveryNodePaid, worker)
	h.requireEveryNodeEligible()
	if actual := h.countFailures(); actual != expectedFailureCount {
		t.Fatalf("the nodes have %d failures, expected %d", actual, expectedFailureCount)
	}
}

// Each failing node has the maximum of pending challenges, so a round retries only a few of them.
func TestCircuitBreakerStaysOpenWhileFailingNodesAwaitTheirRetry(t *testing.T) {
	for name, interruptAudits := range map[string]func(h *harness){
		"failover":     (*harness).failOver,
		"no worker":    func(h *harness) { h.groups.AdvanceTime(time.Hour) },
		"short budget": func(*harness) {},
		"pause": func(h *harness) {
			h.setSetting("audit.paused", "true")
			h.runFor(time.Hour)
			h.setSetting("audit.paused", "false")
		},
	} {
		for _, outcome := range []reputation.Outcome{reputation.OutcomeInvalidProof, reputation.OutcomeUnanswered} {
			t.Run(fmt.Sprint(name, "/", outcome), func(t *testing.T) {
				h := newHarness(t, 100)
				h.runFor(time.Minute)
				h.setBehaviors(testNodeCount*6/10, outcome)
				h.runUntil("the maximum of pending challenges", time.Hour, func() bool {
					return len(h.getReputation().Pending) == reputation.MaxOpenChallenges
				})
				expectedFailureCount := h.countFailures()
				h.setSetting("audit.bandwidth_limit", "100kB")
				interruptAudits(h)
				for range 30 * time.Minute / stepDuration {
					h.runFor(stepDuration)
					if status := h.getStatus(); !status.BreakerOpen || h.countFailures() != expectedFailureCount {
						t.Fatalf("status is %v with %d failures, expected an open circuit breaker and %d",
							status, h.countFailures(), expectedFailureCount)
					}
				}
				clear(h.behaviors)
				h.runUntil("a closed circuit breaker", time.Hour, h.service.AllowsDisqualification)
			})
		}
	}
}

func TestWorkerThatRejectsEveryProofMakesNoNodeUnhealthy(t *testing.T) {
	h := newHarness(t, 100)
	worker := &testWorker{name: "only"}
	h.runWorkers(time.Minute, h.requireEveryNodeEligible, worker)
	h.setBehaviors(testNodeCount, reputation.OutcomeInvalidProof)
	h.runWorkers(6*time.Minute, func() {}, worker)
	h.requireUnhealthy(func(ids.NodeAlias) bool { return false })
}

func TestMajorityThatRefusesPiecesLosesOnlyHealth(t *testing.T) {
	h := newHarness(t, 50)
	h.setSetting("service.challenge_interval", "5m")
	worker := &testWorker{name: "only", refusesPieces: isInMajority, hasErrorStatus: true}
	h.runWorkers(10*time.Minute, h.requireEveryNodePaid, worker)
	h.requireUnhealthy(isInMajority)
	if h.hasAlert("failed to read") {
		t.Fatalf("alerts are %q, expected none about the worker", h.getStatus().Alerts)
	}
	worker.refusesPieces = isSubject
	h.runWorkers(20*time.Minute, func() {}, worker)
	h.requireUnhealthy(isSubject)
	if facts := h.getFacts(subject); facts.IsPaid() {
		t.Fatalf("facts are %b, expected the only node that still refuses pieces to be unpaid", facts)
	}
}

func TestNodesThatAlsoTimeOutAtTheCoordinatorsLoseOnlyHealth(t *testing.T) {
	// At 55% only the circuit breaker is open, and at 100% the worker is served nothing.
	for _, percent := range []ids.NodeAlias{55, 65, 90, 100} {
		t.Run(fmt.Sprint(percent, " percent"), func(t *testing.T) {
			h := newHarness(t, 50)
			isStalled := func(alias ids.NodeAlias) bool { return alias <= testNodeCount*percent/100 }
			readers := []*testWorker{{name: "only"}, {isCoordinator: true}}
			h.runWorkers(time.Minute, h.requireEveryNodeEligible, readers...)
			for _, reader := range readers {
				reader.isUnrouted = isStalled
			}
			h.runWorkers(15*time.Minute, h.requireEveryNodePaid, readers...)
			h.requireUnhealthy(isStalled)
			h.failOver()
			h.runWorkers(5*time.Minute, func() { h.requireUnhealthy(isStalled) }, readers...)
			for _, reader := range readers {
				reader.isUnrouted = nil
			}
			h.runWorkers(time.Minute, h.requireEveryNodePaid, readers...)
			h.requireEveryNodeEligible()
			h.requireNoPenalty()
		})
	}
}

func TestNodesThatServeTheCoordinatorsStayHealthyWhileTheWorkerIsDisconnected(t *testing.T) {
	h := newHarness(t, 50)
	readers := []*testWorker{
		{name: "only", isUnrouted: isInMajority},
		{isCoordinator: true, isUnrouted: isInMajority},
		{isCoordinator: true, isUnrouted: isInMajority},
		{isCoordinator: true},
	}
	h.runWorkers(20*time.Minute, func() { h.requireUnhealthy(func(ids.NodeAlias) bool { return false }) }, readers...)
}

// A restore pauses audits, and its metadata lists pieces that the nodes have deleted.
func TestReadsThatFailWhileAuditsArePausedDoNotCountLater(t *testing.T) {
	h := newHarness(t, 50)
	worker := &testWorker{name: "only", reads: []*auditpb.NodeReads{
		{Alias: uint32(subject), UnservedCount: 1, RefusedCount: 1},
		{Alias: testNodeCount, ServedCount: 1},
	}}
	h.setSetting("audit.paused", "true")
	h.runWorkers(4*time.Minute, h.requireEveryNodeEligible, worker)
	worker.reads = nil
	h.setSetting("audit.paused", "false")
	h.runWorkers(2*time.Minute, h.requireEveryNodeEligible, worker)
}

func TestMassFailureDoesNotRestoreThePayOfAnUnservingNode(t *testing.T) {
	h := newHarness(t, 50)
	h.setSetting("service.challenge_interval", "1m")
	worker := &testWorker{name: "only", refusesPieces: isSubject, hasErrorStatus: true}
	h.runWorkers(5*time.Minute, func() {}, worker)
	worker.refusesPieces = isInMajority
	h.runWorkers(10*time.Minute, func() {
		if facts := h.getFacts(subject); facts.IsPaid() {
			t.Fatalf("facts are %b, expected the node to stay unpaid", facts)
		}
	}, worker)
	h.requireUnhealthy(isInMajority)
}

package audit

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/reputation"
)

// cutWorkersRoute returns a worker that does not reach subject, and a gateway that does.
func (h *harness) cutWorkersRoute() (worker, gateway *testWorker) {
	worker = &testWorker{name: "worker"}
	gateway = &testWorker{name: "gateway", isGateway: true}
	h.runWorkers(time.Minute, h.requireEveryNodeEligible, worker, gateway)
	worker.isUnrouted = isSubject
	return worker, gateway
}

func (h *harness) requirePay(expected bool) {
	h.t.Helper()
	h.waitForFallbackAttempts()
	if facts := h.getFacts(subject); facts.IsPaid() != expected {
		h.t.Fatalf("facts are %b, expected paid to be %t", facts, expected)
	}
}

func TestNodeThatNoWorkerReachesStaysPaidIfARouteCheckMeetsItsRestart(t *testing.T) {
	h := newHarness(t, 50)
	wasAttempted := map[reputation.ChallengeID]bool{}
	h.fallbackBehaviors[subject] = func(challenge reputation.Challenge) reputation.Outcome {
		if wasAttempted[challenge.ID] {
			return reputation.OutcomePassed
		}
		wasAttempted[challenge.ID] = true
		return reputation.OutcomeUnanswered
	}
	worker, gateway := h.cutWorkersRoute()
	h.runWorkers(20*time.Minute, func() { h.requirePay(true) }, worker, gateway)
}

func TestNodeThatNoWorkerReachesIsUnpaidUntilItProvesItsOverdueShares(t *testing.T) {
	h := newHarness(t, 50)
	h.fallbackBehaviors[subject] = answerAlways(reputation.OutcomeUnanswered)
	worker, gateway := h.cutWorkersRoute()
	h.runWorkers(15*time.Minute, h.waitForFallbackAttempts, worker, gateway)
	h.requirePay(false)
	clear(h.fallbackBehaviors)
	h.runWorkers(2*time.Minute, h.waitForFallbackAttempts, worker, gateway)
	h.requirePay(true)
	h.failOver()
	h.runWorkers(3*time.Minute, func() { h.requirePay(true) }, worker, gateway)
	h.requireUnhealthy(isSubject)
}

func TestNodeThatNoWorkerReachesIsUnpaidWithoutItsSmallPieces(t *testing.T) {
	const smallPieceSize, largePieceSize, largePieceCount = 4096, 512 * 4096, 4
	h := newHarness(t, 40)
	for index, id := range h.segments {
		segment := h.getSegment(id)
		segment.PieceSize = smallPieceSize
		if index < largePieceCount {
			segment.PieceSize = largePieceSize
		}
		segment.PlaintextSize = 28 * segment.PieceSize
		h.putSegment(segment)
	}
	h.failOver()
	worker, gateway := h.cutWorkersRoute()
	h.runWorkers(12*time.Minute, func() { h.requirePay(true) }, worker, gateway)
	h.service.fetchUsage(t.Context(), h.service.term.Load()) // This also refreshes the samples.
	gateway.droppedPieceSize = smallPieceSize
	h.runWorkers(time.Hour, h.waitForFallbackAttempts, worker, gateway)
	h.requirePay(false)
	h.failOver()
	h.runWorkers(3*time.Minute, func() { h.requirePay(false) }, worker, gateway)
	gateway.droppedPieceSize = 0
	h.runWorkers(10*time.Minute, h.waitForFallbackAttempts, worker, gateway)
	h.requirePay(true)
}

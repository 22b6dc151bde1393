package audit

import (
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/proto/auditpb"
)

func (h *harness) isSuspended() bool { return h.getReputation().IsSuspended() }

func TestOutageAtTheEndOfEachRetryDoesNotStopItsClock(t *testing.T) {
	h := newHarness(t, 50)
	h.runFor(time.Minute)
	h.behaviors[subject] = answerAlways(reputation.OutcomeUnanswered)
	for range 12 * time.Minute / stepDuration {
		report := h.answerRound(h.leaseRound())
		h.setOffline(true)
		h.reportRound(report)
		h.setOffline(false)
	}
	h.requireUnhealthy(isSubject)
}

func TestOutagesBetweenRetriesDoNotKeepATimeoutUnconfirmed(t *testing.T) {
	h := newHarness(t, 50)
	workers := []*testWorker{{name: "first"}, {name: "second"}}
	h.runWorkers(time.Minute, func() {}, workers...)
	h.behaviors[subject] = answerAlways(reputation.OutcomeUnanswered)
	for index := range 12 {
		h.setOffline(true)
		h.runWorkers(4*time.Minute, func() {}, workers...)
		h.setOffline(false)
		h.runWorkers(5*time.Second, func() {}, workers[index%2])
	}
	if facts := h.getFacts(subject); !facts.HasAny(fleet.ContainmentOverdue) {
		t.Fatalf("facts are %b, expected an overdue challenge", facts)
	}
}

func TestSuspendedNodeThatKeepsOnlyItsFailedPiecesIsDisqualified(t *testing.T) {
	h := newHarness(t, 300)
	h.setSetting("reputation.disqualify_delay", "1h")
	h.behaviors[subject] = answerAlways(reputation.OutcomeNotFound)
	h.runUntil("suspended", time.Hour, h.isSuspended)
	isKept := map[ids.PieceID]bool{}
	for _, failure := range h.getReputation().Failures {
		isKept[failure.Piece] = true
	}
	h.behaviors[subject] = func(challenge reputation.Challenge) reputation.Outcome {
		if isKept[challenge.Piece] {
			return reputation.OutcomePassed
		}
		return reputation.OutcomeNotFound
	}
	h.runUntil("a verdict", 2*time.Hour, func() bool { return !h.isSuspended() })
	if actual := h.getReputation(); actual.Status != reputation.StatusDisqualified {
		t.Fatalf("status is %d because %s, expected a disqualification", actual.Status, actual.StatusReason)
	}
}

func TestNodeThatRestoresItsPiecesLateInASuspensionLosesNoSlot(t *testing.T) {
	h := newHarness(t, 800)
	h.setSetting("reputation.disqualify_delay", "4h")
	h.behaviors[subject] = answerAlways(reputation.OutcomeNotFound)
	h.runUntil("suspended", time.Hour, h.isSuspended)
	h.runFor(230 * time.Minute)
	clear(h.behaviors)
	h.runUntil("reinstated", time.Hour, func() bool { return h.getReputation().Status == reputation.StatusGood })
	if lost, _ := h.listPieces(subject); len(lost) > 0 {
		t.Fatalf("%d pieces are lost, expected 0", len(lost))
	}
}

func TestNodeWhosePageCacheAnsweredDuringAHangHasNoFailure(t *testing.T) {
	h := newHarness(t, 200)
	h.behaviors[subject] = dropSegments(160, reputation.OutcomeUnanswered)
	h.runUntil("suspended", 2*time.Hour, h.isSuspended)
	h.runFor(time.Hour)
	clear(h.behaviors)
	const sampleBatchCount = 4
	h.runFor(time.Minute + sampleBatchCount*stepDuration)
	h.requireNoPenalty()
	if lost, _ := h.listPieces(subject); len(lost) > 0 || h.getReputation().Score != 0 {
		t.Fatalf("%d pieces are lost and the score is %d, expected 0 and 0", len(lost), h.getReputation().Score)
	}
}

func TestHolderOfAnUnreplacedLostPieceIsContainedUntilItAnswers(t *testing.T) {
	h := newHarness(t, 50)
	h.runFor(time.Minute)
	_, held := h.listPieces(subject)
	lost := auditpb.NewStripe(subject, reputation.Challenge{Piece: held[0], Directed: true})
	ctx := peerauth.WithPeer(t.Context(), peerauth.Peer{Role: pki.RoleCoordinator})
	_, err := h.service.ReportSuspects(ctx, &auditpb.ReportSuspectsRequest{LostPieces: []*auditpb.Stripe{lost}})
	testcheck.RequireNoError(t, err)
	if facts := h.getFacts(subject); facts.IsSelectable() {
		t.Fatalf("facts are %b, expected a node that repair cannot select", facts)
	}
	h.runFor(stepDuration)
	h.requireEveryNodeEligible()
}

func TestEveryShareOfAReportedRangeIsChallenged(t *testing.T) {
	h := newHarness(t, 1000)
	_, held := h.listPieces(subject)
	h.behaviors[subject] = func(challenge reputation.Challenge) reputation.Outcome {
		if challenge.Directed && challenge.StripeIndex == 7 {
			return reputation.OutcomeInvalidProof
		}
		return reputation.OutcomePassed
	}
	request := &auditpb.ReportSuspectsRequest{}
	for _, piece := range held[:3] {
		report := auditpb.NewPiece(subject, piece, 0)
		report.FirstStripe = 3
		report.StripeCount = 6
		request.Pieces = append(request.Pieces, report)
	}
	_, err := h.service.ReportSuspects(t.Context(), request)
	testcheck.RequireNoError(t, err)
	h.runFor(4 * stepDuration)
	if lost, _ := h.listPieces(subject); !slices.Equal(lost, held[:3]) {
		t.Fatalf("lost pieces are %v, expected %v", lost, held[:3])
	}
}

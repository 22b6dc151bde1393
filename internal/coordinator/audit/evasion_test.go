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
	"github.com/nimbara/nimbara/proto/nodepb"
)

func (h *harness) isSuspended() bool { return h.getReputation().IsSuspended() }

func (h *harness) startExitAudit() {
	_, err := h.service.StartExitAudit(h.t.Context(), &auditpb.StartExitAuditRequest{Alias: uint32(subject)})
	testcheck.RequireNoError(h.t, err)
}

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

func TestNodeThatRestoresItsPiecesAfterManyFailuresIsReinstated(t *testing.T) {
	h := newHarness(t, 800)
	h.setSetting("reputation.disqualify_delay", "4h")
	h.behaviors[subject] = answerAlways(reputation.OutcomeNotFound)
	stepCount := 0
	h.runUntil("more failures than are kept", 230*time.Minute, func() bool {
		stepCount++
		if stepCount%12 == 0 {
			h.service.fetchUsage(t.Context(), h.service.term.Load()) // This also refreshes the samples.
		}
		return h.getReputation().Failed > reputation.RandomSampleSize+reputation.MaxFailures
	})
	clear(h.behaviors)
	h.runUntil("reinstated", 2*time.Hour, func() bool { return h.getReputation().Status == reputation.StatusGood })
}

func TestNodeWhosePageCacheAnsweredDuringAHangHasNoFailure(t *testing.T) {
	h := newHarness(t, 200)
	h.behaviors[subject] = dropSegments(160, reputation.OutcomeUnanswered)
	h.runUntil("suspended", 2*time.Hour, h.isSuspended)
	h.runFor(time.Hour)
	clear(h.behaviors)
	h.runFor(time.Minute)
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

func TestExitAuditOfAPauseFollowsThePause(t *testing.T) {
	h := newHarness(t, 50)
	h.runFor(time.Minute)
	h.setSetting("audit.paused", "true")
	h.startExitAudit()
	h.behaviors[subject] = func(challenge reputation.Challenge) reputation.Outcome {
		if challenge.Generation == 0 {
			return reputation.OutcomeNotFound
		}
		return reputation.OutcomePassed
	}
	_, held := h.listPieces(subject)
	for _, piece := range held {
		h.replaceSlot(piece)
	}
	if !h.state.HasOpenChallenge(subject) {
		t.Fatal("the node has no open challenge, expected its exit to wait for the end of the pause")
	}
	h.setSetting("audit.paused", "false")
	h.runUntil("suspended", time.Minute, h.isSuspended)
}

func TestDrainDuringAPauseGetsAnExitAudit(t *testing.T) {
	h := newHarness(t, 50)
	h.runFor(time.Minute)
	h.setSetting("audit.paused", "true")
	h.requestExit()
	testcheck.WaitUntil(t, "a pending challenge", h.hasPending)
	h.setSetting("audit.paused", "false")
	h.runUntil("no pending challenge", time.Minute, func() bool { return !h.hasPending() })
	h.requireNoPenalty()
}

// The node answers nothing until repair has replaced all its pieces.
func TestExitingNodeAtTheChallengeLimitNeedsSharesThatItWasNotAskedFor(t *testing.T) {
	for name, hasDroppedPieces := range map[string]bool{"cheater": true, "hung disk": false} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 300)
			worker := &testWorker{name: "only"}
			h.runWorkers(time.Minute, func() {}, worker)
			h.requestExit()
			wasReceived := map[reputation.ChallengeID]bool{}
			h.fallbackBehaviors[subject] = answerAlways(reputation.OutcomeUnanswered)
			h.behaviors[subject] = func(challenge reputation.Challenge) reputation.Outcome {
				wasReceived[challenge.ID] = true
				return reputation.OutcomeUnanswered
			}
			h.runWorkers(15*time.Minute, h.waitForFallbackAttempts, worker)
			h.failOver()
			status := &nodepb.GetStatusResponse{}
			h.service.FillNodeStatus(subject, status)
			if len(status.OwedAudits) != len(wasReceived) {
				t.Fatalf("the node's status names %d challenges, expected %d", len(status.OwedAudits), len(wasReceived))
			}
			h.removePieces()
			h.behaviors[subject] = func(challenge reputation.Challenge) reputation.Outcome {
				if hasDroppedPieces && !wasReceived[challenge.ID] {
					return reputation.OutcomeNotFound
				}
				return reputation.OutcomePassed
			}
			h.runWorkers(2*time.Minute, h.waitForFallbackAttempts, worker)
			if h.hasPending() || h.isSuspended() != hasDroppedPieces {
				t.Fatalf("%d challenges are pending and suspended is %t, expected 0 and %t",
					len(h.getReputation().Pending), h.isSuspended(), hasDroppedPieces)
			}
		})
	}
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

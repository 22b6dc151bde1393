package audit

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/audit/schedule"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/proto/auditpb"
)

// stallChallenges makes subject answer nothing until it has pendingCount pending challenges.
func (h *harness) stallChallenges(pendingCount int) {
	h.runFor(time.Minute)
	h.behaviors[subject] = answerAlways(reputation.OutcomeUnanswered)
	h.runUntil("pending challenges", time.Hour, func() bool { return len(h.getReputation().Pending) >= pendingCount })
}

// removePieces empties the slots of subject, as its exit does.
func (h *harness) removePieces() {
	_, held := h.listPieces(subject)
	for _, piece := range held {
		segment := h.getSegment(piece.Segment)
		segment.Slots[piece.Number] = record.Slot{}
		h.putSegment(segment)
	}
}

func TestPendingChallengesDoNotShortenAnExitAudit(t *testing.T) {
	for _, test := range []struct {
		pendingCount               int
		isPaused, hasDroppedPieces bool
	}{
		{24, false, true}, {30, false, true}, {31, false, true}, {30, false, false},
		{14, true, true}, {16, true, true}, {31, true, true}, {31, true, false},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			h := newHarness(t, 300)
			h.stallChallenges(test.pendingCount)
			before := h.getReputation()
			h.setSetting("audit.paused", fmt.Sprint(test.isPaused))
			h.requestExit()
			delayedReport := h.answerRound(h.leaseRound())
			testcheck.WaitUntil(t, "a whole exit audit is open", func() bool {
				actual, issuedCount := h.state.GetNode(subject)
				if test.isPaused {
					issuedCount = 0 // These are about to become pending.
				}
				return len(actual.Pending)+issuedCount >= len(before.Pending)+schedule.ExitBurstCount
			})
			h.removePieces()
			h.reportRound(delayedReport)
			h.behaviors[subject] = func(challenge reputation.Challenge) reputation.Outcome {
				if test.hasDroppedPieces && before.FindPending(challenge.ID) == nil {
					return reputation.OutcomeNotFound
				}
				return reputation.OutcomePassed
			}
			h.setSetting("audit.paused", "false")
			h.runUntil("no pending challenge", 2*time.Minute, func() bool { return !h.hasPending() })
			if h.isSuspended() != test.hasDroppedPieces {
				t.Fatalf("suspended is %t, expected %t", h.isSuspended(), test.hasDroppedPieces)
			}
		})
	}
}

func TestLastChallengesOfAnExitAuditStayUnsentWhileEarlierOnesTimeOut(t *testing.T) {
	h := newHarness(t, 300)
	h.stallChallenges(24)
	wasReceived := map[reputation.ChallengeID]bool{}
	h.fallbackBehaviors[subject] = answerAlways(reputation.OutcomeUnanswered)
	h.behaviors[subject] = func(challenge reputation.Challenge) reputation.Outcome {
		wasReceived[challenge.ID] = true
		return reputation.OutcomeUnanswered
	}
	h.requestExit()
	delayedReport := h.answerRound(h.leaseRound())
	h.removePieces()
	h.runFor(2 * stepDuration)
	h.reportRound(delayedReport)
	h.runFor(time.Minute)
	if len(wasReceived) != reputation.MaxOpenChallenges {
		t.Fatalf("the node has received %d challenges, expected %d", len(wasReceived), reputation.MaxOpenChallenges)
	}
}

// The node's owner can cause reports of the pieces that it has kept.
func TestDirectedChallengesDoNotDisplaceThoseOfAnExitAudit(t *testing.T) {
	h := newHarness(t, 300)
	h.runFor(time.Minute)
	_, held := h.listPieces(subject)
	reportPieces := func(pieces []ids.PieceID) {
		request := &auditpb.ReportSuspectsRequest{}
		for _, piece := range pieces {
			request.Pieces = append(request.Pieces, auditpb.NewPiece(subject, piece, 0))
		}
		_, err := h.service.ReportSuspects(t.Context(), request)
		testcheck.RequireNoError(t, err)
	}
	// The node delays its answers, so these challenges stay issued.
	for index := 0; ; index += maxReportsPerNode {
		if _, issuedCount := h.state.GetNode(subject); issuedCount >= reputation.MaxOpenChallenges/2 {
			break
		}
		reportPieces(held[index:][:maxReportsPerNode])
		h.leaseRound()
	}
	reportPieces(held[len(held)-maxReportsPerNode:])
	h.requestExit()
	directedCount, randomCount := 0, 0
	for _, task := range h.leaseRound().Tasks {
		switch {
		case !slices.Contains(task.Stripe.Aliases, uint32(subject)):
		case task.Stripe.Directed:
			directedCount++
		default:
			randomCount++
		}
	}
	if directedCount > 0 || randomCount == 0 {
		t.Fatalf("the round of the exit audit has %d directed and %d random challenges, expected only random ones",
			directedCount, randomCount)
	}
}

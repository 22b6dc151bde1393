package audit

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
)

func TestNodeThatKeepsOnlyThePiecesOfItsPendingExitAuditIsSuspended(t *testing.T) {
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
		bug := testcheck.KnownBug{Name: "denominators-4", Symptom: errors.New("the node was not suspended")}
		testcheck.ExpectFailure(t, bug, func() error {
			h := newSerialHarness(t, 200)
			h.runFor(time.Minute)
			h.behaviors[subject] = answerAlways(reputation.OutcomeUnanswered)
			h.requestExit()
			h.runUntil("a pending exit audit", time.Minute, h.hasPending)
			isKept := map[ids.PieceID]bool{}
			for _, pending := range h.getReputation().ListDisclosedChallenges(0) {
				isKept[pending.Piece] = true
			}
			_, held := h.listPieces(subject)
			for _, piece := range held {
				h.replaceHolder(piece, 0)
			}
			h.behaviors[subject] = func(challenge reputation.Challenge) reputation.Outcome {
				if isKept[challenge.Piece] {
					return reputation.OutcomePassed
				}
				return reputation.OutcomeNotFound
			}
			h.runUntil("no pending challenge", 5*time.Minute, func() bool { return !h.hasPending() })
			if !h.isSuspended() {
				return bug.Symptom
			}
			return nil
		})
	})
}

package audit

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/proto/auditpb"
	"github.com/nimbara/nimbara/proto/controlpb"
)

func (h *harness) retireSubject() {
	h.setOffline(true)
	h.proposeOperator(&controlpb.OperatorCommand{Operation: &controlpb.OperatorCommand_RetireNodes{
		RetireNodes: &controlpb.RetireNodes{Aliases: []uint32{uint32(subject)}},
	}})
	h.setOffline(false)
}

func (h *harness) reinstateSubject() error {
	_, err := h.service.SetSuspension(h.t.Context(), &auditpb.ChangeSuspension{Alias: uint32(subject)})
	return err
}

func TestReinstatedNodeMustAnswerItsPendingChallenges(t *testing.T) {
	for name, disqualifyNode := range map[string]func(*harness){
		"retired": (*harness).retireSubject,
		"absent": func(h *harness) {
			h.setSetting("node.offline_disqualify_after", "10m")
			h.setOffline(true)
			h.runUntil("disqualified", time.Hour, func() bool { return h.getFacts(subject).IsFinal() })
			h.setOffline(false)
		},
	} {
		for _, hasDroppedPieces := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/dropped=", hasDroppedPieces), func(t *testing.T) {
				h := newHarness(t, 200)
				h.behaviors[subject] = answerAlways(reputation.OutcomeUnanswered)
				h.runUntil("16 pending challenges", time.Hour, func() bool { return len(h.getReputation().Pending) >= 16 })
				disqualifyNode(h)
				h.removePieces()
				h.failOver()
				if h.state.AllowsGarbageCollection(subject) || h.getStatus().OwedChallenges != 0 {
					t.Errorf("%d challenges count as pending; expected 0, and no garbage collection", h.getStatus().OwedChallenges)
				}
				testcheck.RequireNoError(t, h.reinstateSubject())
				h.runFor(time.Minute)
				if facts := h.getFacts(subject); facts.HasAny(fleet.Disqualified | fleet.ContainmentOverdue) {
					t.Fatalf("facts are %b a minute after the reinstatement, expected the clocks to restart", facts)
				}
				clear(h.behaviors)
				if hasDroppedPieces {
					h.behaviors[subject] = answerAlways(reputation.OutcomeNotFound)
				}
				h.runUntil("every challenge is answered", time.Hour, func() bool { return !h.hasPending() })
				if isEligible := h.getFacts(subject).IsEligible(); isEligible == hasDroppedPieces {
					t.Errorf("eligible is %t, expected %t", isEligible, !isEligible)
				}
			})
		}
	}
}

func TestSuspendedNodeThatStaysOfflineMustStillProveItsFailures(t *testing.T) {
	h := newSuspendedHarness(t)
	h.setOffline(true)
	h.groups.AdvanceTime(3 * reputation.FailureWindow)
	h.retireSubject()
	h.removePieces()
	h.failOver()
	if err := h.reinstateSubject(); !errors.Is(err, errPiecesUnproven) {
		t.Fatalf("reinstating a wiped node returned %v, expected %v", err, errPiecesUnproven)
	}
	clear(h.behaviors)
	testcheck.RequireNoError(t, h.reinstateSubject())
}

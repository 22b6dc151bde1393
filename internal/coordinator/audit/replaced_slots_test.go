package audit

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/proto/auditpb"
)

// replaceHolder gives the slot of piece to each of holders in turn, and empties any other slot of that holder.
// The alias 0 empties the slot of piece.
func (h *harness) replaceHolder(piece ids.PieceID, holders ...ids.NodeAlias) {
	segment := h.getSegment(piece.Segment)
	for _, holder := range holders {
		var slot record.Slot
		if holder != 0 {
			slot = record.Slot{Alias: holder, Generation: segment.Slots[piece.Number].Generation + 1}
		}
		if number, found := segment.FindSlot(holder); found {
			segment.Slots[number] = record.Slot{}
		}
		segment.Slots[piece.Number] = slot
	}
	h.putSegment(segment)
}

func (h *harness) replaceFailedSlots(holders ...ids.NodeAlias) {
	for _, failure := range h.getReputation().Failures {
		h.replaceHolder(failure.Piece, holders...)
	}
}

func TestRecheckOfRepeatedlyReplacedSlots(t *testing.T) {
	type aliases = []ids.NodeAlias
	const other = subject + 1
	for name, test := range map[string]struct {
		holdersBeforeCheck, holdersAfterCheck aliases
		expectedStatus                        reputation.Status
	}{
		"two other holders":               {nil, aliases{other, other + 1}, reputation.StatusGood},
		"one before the check":            {aliases{other}, aliases{other + 1}, reputation.StatusGood},
		"stored again":                    {aliases{subject}, aliases{other}, reputation.StatusDisqualified},
		"replaced twice before the check": {aliases{other, other + 1}, nil, reputation.StatusGood},
		"returned to the node":            {aliases{other, subject}, aliases{other}, reputation.StatusDisqualified},
		"commit with an old view":         {nil, aliases{subject}, reputation.StatusDisqualified},
	} {
		t.Run(name, func(t *testing.T) {
			testcheck.SerializeVirtualTimers(t)
			synctest.Test(t, func(t *testing.T) {
				h := newSerialHarness(t, 20)
				h.setSetting("reputation.disqualify_delay", "2m")
				h.runFor(time.Minute)
				for !h.isSuspended() {
					h.failOneChallenge()
				}
				h.replaceFailedSlots(test.holdersBeforeCheck...)
				h.advanceSamples()
				h.replaceFailedSlots(test.holdersAfterCheck...)
				h.failOver()
				h.runUntil("a verdict", 10*time.Minute, func() bool { return !h.isSuspended() })
				if actual := h.getReputation(); actual.Status != test.expectedStatus {
					t.Fatalf("status is %d (%s), expected %d", actual.Status, actual.StatusReason, test.expectedStatus)
				}
			})
		})
	}
}

// answerOneChallenge makes outcome the answer of subject to its next challenge, and to the repeats of it.
func (h *harness) answerOneChallenge(outcome reputation.Outcome) {
	lease, selected := h.leaseChallenge()
	h.behaviors[subject] = func(challenge reputation.Challenge) reputation.Outcome {
		if challenge.ID == selected.ID {
			return outcome
		}
		return reputation.OutcomePassed
	}
	h.reportRound(h.answerRound(lease))
}

func (h *harness) failOneChallenge() {
	h.answerOneChallenge(reputation.OutcomeNotFound)
	delete(h.behaviors, subject)
}

func newHarnessWithPendingChallenge(t *testing.T) *harness {
	h := newSerialHarness(t, 20)
	h.setSetting("containment.overdue", "1m")
	h.runFor(time.Minute)
	h.answerOneChallenge(reputation.OutcomeUnanswered)
	return h
}

func (h *harness) runUntilFailure() {
	h.runUntil("a failure", time.Hour, func() bool { return h.getReputation().Failed == 1 })
}

// proveFailedPieces reports whether the proofs of subject withdraw all its failures.
func (h *harness) proveFailedPieces() bool {
	delete(h.behaviors, subject)
	policy, _ := h.service.getPolicy()
	h.runUntil("no withdrawable failure", 10*time.Minute, func() bool {
		return len(h.getReputation().ListWithdrawableFailures(policy, h.service.group.GetTime())) == 0
	})
	return h.getReputation().Failed == 0
}

func TestExitingNodeWithdrawsTimeoutOfARepeatedlyReplacedSlot(t *testing.T) {
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
		h := newHarnessWithPendingChallenge(t)
		h.requestExit()
		h.replaceHolder(h.getReputation().Pending[0].Piece, subject+1, subject+2)
		h.runUntilFailure()
		if !h.proveFailedPieces() {
			t.Fatalf("failures are %+v, expected none", h.getReputation().Failures)
		}
	})
}

func TestPieceThatRepairStoredAgainWithdrawsNoTimeout(t *testing.T) {
	t.Parallel()
	h := newHarnessWithPendingChallenge(t)
	h.runUntilFailure()
	h.replaceFailedSlots(subject)
	if h.proveFailedPieces() {
		t.Fatal("the proof of a piece that repair stored again withdrew its failure")
	}
}

// The slots do not show that repair has given the failed pieces to the node and then moved them again.
func TestProofsOfRepeatedlyReplacedSlotsDoNotConcealALoss(t *testing.T) {
	h := newSuspendedHarness(t)
	lost, _ := h.listPieces(subject)
	h.replaceFailedSlots(subject, subject+1)
	h.behaviors[subject] = keepPieces(lost)
	h.requireDisqualificationByRecheck()
}

func TestEligibleNodeWithdrawsTimeoutOfARepeatedlyReplacedSlot(t *testing.T) {
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
		h := newHarnessWithPendingChallenge(t)
		h.runUntilFailure()
		h.replaceFailedSlots(subject+1, subject+2)
		if !h.proveFailedPieces() {
			t.Fatalf("failures are %+v, expected none", h.getReputation().Failures)
		}
	})
}

func TestOverturnChallengesRepeatedlyReplacedSlots(t *testing.T) {
	for name, isExiting := range map[string]bool{"exiting": true, "not exiting": false} {
		t.Run(name, func(t *testing.T) {
			testcheck.SerializeVirtualTimers(t)
			synctest.Test(t, func(t *testing.T) {
				h := newSerialHarness(t, 20)
				h.setSetting("reputation.disqualify_delay", "2m")
				h.runFor(time.Minute)
				h.behaviors[subject] = answerAlways(reputation.OutcomeNotFound)
				if isExiting {
					h.requestExit()
				}
				h.runUntil("a suspension", 5*time.Minute, h.isSuspended)
				h.requireDisqualificationByRecheck()
				h.replaceFailedSlots(subject+1, subject+2)
				_, held := h.listPieces(subject)
				for _, piece := range held {
					h.replaceHolder(piece, 0)
				}
				h.failOver()
				request := &auditpb.ChangeSuspension{Alias: uint32(subject)}
				if _, err := h.service.SetSuspension(t.Context(), request); !errors.Is(err, errPiecesUnproven) {
					t.Fatalf("reinstating a node without pieces returned %v, expected %v", err, errPiecesUnproven)
				}
				clear(h.behaviors)
				_, err := h.service.SetSuspension(t.Context(), request)
				testcheck.RequireNoError(t, err)
			})
		})
	}
}

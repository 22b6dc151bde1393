package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/auditpb"
)

// dropSegments answers outcome for the segments from firstIndex on, which are the newest.
func dropSegments(firstIndex int, outcome reputation.Outcome) behavior {
	return func(challenge reputation.Challenge) reputation.Outcome {
		if getSegmentIndex(challenge) >= firstIndex {
			return outcome
		}
		return reputation.OutcomePassed
	}
}

// A node loses only its newest tenth of pieces, and either says so or stalls on them;
// or it corrupts only the last of the nine shares of each piece.
func TestPartialLossLeadsToDisqualification(t *testing.T) {
	for name, answer := range map[string]behavior{
		"newest tenth not found": dropSegments(270, reputation.OutcomeNotFound),
		"newest tenth stalls":    dropSegments(270, reputation.OutcomeUnanswered),
		"last share corrupt": func(challenge reputation.Challenge) reputation.Outcome {
			if challenge.StripeIndex == 8 {
				return reputation.OutcomeInvalidProof
			}
			return reputation.OutcomePassed
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 300)
			h.setSetting("reputation.disqualify_delay", "10m")
			h.behaviors[subject] = answer
			// Rounds are 10 s apart here, so escalation is ten times slower than in production.
			for elapsed := time.Duration(0); !h.getFacts(subject).HasAny(fleet.Suspended); elapsed += time.Minute {
				if elapsed > 12*time.Hour {
					t.Fatalf("reputation is %+v after %s, expected a suspension", h.getReputation(), elapsed)
				}
				h.runFor(time.Minute)
				h.service.fetchUsage(t.Context(), h.service.term.Load())
			}
			timeout := 15 * time.Minute
			if name == "newest tenth stalls" {
				timeout += verdictTimeout
			}
			h.runUntil("disqualified", timeout, func() bool { return h.getFacts(subject).HasAny(fleet.Disqualified) })
			h.requireNoPenalty(subject)
		})
	}
}

func TestRottedPieceFailsOnce(t *testing.T) {
	h := newHarness(t, 20)
	h.behaviors[subject] = dropSegments(19, reputation.OutcomeInvalidProof)
	h.runUntil("a failure", 12*time.Hour, func() bool { return h.getReputation().Failed > 0 })
	h.runUntil("a score of 0", time.Hour, func() bool { return h.getReputation().Score == 0 })
	if lost, _ := h.listPieces(subject); len(lost) != 1 || h.getReputation().Failed != 1 ||
		!h.getFacts(subject).IsEligible() {
		t.Fatalf("%d pieces are lost and the reputation is %+v, expected one failure and no verdict", len(lost),
			h.getReputation())
	}
}

func TestRecheckReinstatesANodeThatRestoredItsPieces(t *testing.T) {
	h := newHarness(t, 200)
	h.setSetting("reputation.disqualify_delay", "10m")
	h.behaviors[subject] = answerAlways(reputation.OutcomeNotFound)
	h.runUntil("suspended", 5*time.Minute, func() bool { return h.getFacts(subject).HasAny(fleet.Suspended) })
	h.setOffline(true)
	h.runFor(time.Hour)
	delete(h.behaviors, subject)
	h.setOffline(false)
	h.runUntil("reinstated", time.Minute, func() bool { return h.getFacts(subject).IsEligible() })
	if lost, _ := h.listPieces(subject); len(lost) != 0 {
		t.Fatalf("pieces %v are lost, expected valid proofs to have cleared them", lost)
	}
}

// A segment is deleted or repaired, and its piece collected, between sampling and the
// read of its record.
func TestChallengeForARemovedPieceIsVoid(t *testing.T) {
	for name, remove := range map[string]func(*harness, ids.PieceID){
		"deleted":  func(h *harness, piece ids.PieceID) { h.deleteSegment(piece.Segment) },
		"repaired": (*harness).replaceSlot,
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 200)
			removed := make(chan ids.PieceID, 100)
			h.shards.afterDraw = func(response *auditpb.DrawStripesResponse) {
				for _, stripe := range response.Stripes {
					if piece := stripe.GetChallenge(0, 0).Piece; stripe.Aliases[0] == uint32(subject) {
						remove(h, piece)
						removed <- piece
					}
				}
			}
			h.behaviors[subject] = answerAlways(reputation.OutcomeNotFound)
			h.runUntil("three removed pieces", 10*time.Minute, func() bool { return len(removed) >= 3 })
			h.requireNoPenalty()
		})
	}
}

// The record changes between the read that confirms a challenge and its verdict.
func TestOnlyDeletionExemptsAFailedChallenge(t *testing.T) {
	for name, test := range map[string]struct {
		change         func(*harness, ids.PieceID)
		expectedFailed uint64
	}{
		"deleted": {func(h *harness, piece ids.PieceID) { h.deleteSegment(piece.Segment) }, 0},
		"another slot repaired": {func(h *harness, piece ids.PieceID) {
			h.replaceSlot(ids.PieceID{Segment: piece.Segment, Number: (piece.Number + 1) % ids.TotalPieces})
		}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 50)
			h.behaviors[subject] = answerAlways(reputation.OutcomeNotFound)
			lease, challenge := h.leaseChallenge()
			test.change(h, challenge.Piece)
			h.reportRound(h.answerRound(lease))
			if failed := h.getReputation().Failed; failed != test.expectedFailed {
				t.Fatalf("%d challenges failed, expected %d", failed, test.expectedFailed)
			}
		})
	}
}

// The coordinator crashes after it marked the slot lost and before it closed the
// challenge. The worker then reports twice.
func TestFailureCountsOnceAcrossACrash(t *testing.T) {
	h := newHarness(t, 50)
	h.behaviors[subject] = answerAlways(reputation.OutcomeNotFound)
	lease, challenge := h.leaseChallenge()
	report := h.answerRound(lease)
	h.shards.afterMark = func() error { return errors.New("the coordinator crashed") }
	if _, err := h.service.ReportRound(t.Context(), report); err == nil || h.getReputation().Failed != 0 {
		t.Fatalf("ReportRound returned %v with %d failures, expected an error and none", err, h.getReputation().Failed)
	}
	h.shards.afterMark = nil
	h.failOver()
	h.reportRound(report)
	h.reportRound(report)
	lost, _ := h.listPieces(subject)
	if nodeReputation := h.getReputation(); nodeReputation.Failed != 1 ||
		nodeReputation.Score != reputation.FailureWeight ||
		!slices.Equal(lost, []ids.PieceID{challenge.Piece}) {
		t.Fatalf("reputation is %+v and lost pieces are %v, expected one failure of %v", nodeReputation, lost,
			challenge.Piece)
	}
}

func TestShorterCoverageIntervalRefreshesPieceCounts(t *testing.T) {
	h := newHarness(t, 2)
	h.deleteSegment(h.segments[0])
	h.setSetting("audit.challenges_per_day", "86400")
	// The default interval would refresh the counts only after 43 s.
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	testcheck.RequireNoError(h.t, poll.WaitUntil(ctx, 10*time.Millisecond, func() error {
		if count := h.service.term.Load().usage.Load().getPieceCount(subject); count != 1 {
			return fmt.Errorf("piece count is %d, expected 1", count)
		}
		return nil
	}))
}

func TestInconsistentSegmentIsFlagged(t *testing.T) {
	h := newHarness(t, 2)
	report := h.answerRound(h.leaseRound())
	report.InconsistentSegments = [][]byte{h.segments[1][:]}
	h.reportRound(report)
	if first, second := h.getSegment(h.segments[0]).Flags, h.getSegment(h.segments[1]).Flags; first != 0 ||
		second != record.InconsistentCoding {
		t.Fatalf("flags are %b and %b, expected 0 and %b", first, second, record.InconsistentCoding)
	}
}

func TestPauseStopsChallengesAndKeepsPendingChallenges(t *testing.T) {
	h := newHarness(t, 50)
	h.behaviors[subject] = answerAlways(reputation.OutcomeUnanswered)
	h.runUntil("a pending challenge", 2*time.Minute, func() bool { return h.hasPending() })
	h.setSetting("audit.paused", "true")
	h.groups.AdvanceTime(time.Hour)
	if lease := h.leaseRound(); len(lease.Tasks) != 0 || !h.hasPending() || h.service.AllowsDisqualification() {
		t.Fatalf("lease has %d tasks and the reputation is %+v, expected no task and a pending challenge",
			len(lease.Tasks), h.getReputation())
	}
}

func (h *harness) reportDamage(pieces []ids.PieceID) error {
	request := &auditpb.ReportDamageRequest{Alias: uint32(subject)}
	for _, piece := range pieces {
		request.Pieces = append(request.Pieces, auditpb.NewPiece(subject, piece, 0))
	}
	_, err := h.service.ReportDamage(h.t.Context(), request)
	return err
}

func TestScrubReportsAreFreeUpToTheAllowance(t *testing.T) {
	h := newHarness(t, 100)
	_, held := h.listPieces(subject)
	_, otherPieces := h.listPieces(subject + 1)
	testcheck.RequireNoError(h.t, h.reportDamage(otherPieces))
	testcheck.RequireNoError(h.t, h.reportDamage(held[:3]))
	testcheck.RequireNoError(h.t, h.reportDamage(held[:3]))
	if err := h.reportDamage(held[:50]); !errors.Is(err, rpcerror.ErrResourceExhausted) {
		t.Fatalf("reporting half of the pieces returned %v, expected %v", err, rpcerror.ErrResourceExhausted)
	}
	lost, _ := h.listPieces(subject)
	if otherLost, _ := h.listPieces(subject + 1); len(lost) != 5 || len(otherLost) != 0 {
		t.Fatalf("%d own and %d other pieces are lost, expected 5 and 0", len(lost), len(otherLost))
	}
	h.requireNoPenalty()
}

func TestScrubReportDoesNotCancelAChallenge(t *testing.T) {
	h := newHarness(t, 100)
	h.behaviors[subject] = answerAlways(reputation.OutcomeNotFound)
	lease, challenge := h.leaseChallenge()
	h.setSetting("audit.timeout", "1s") // The report waits that long, in real time.
	if err := h.reportDamage([]ids.PieceID{challenge.Piece}); !errors.Is(err, rpcerror.ErrUnavailable) {
		t.Fatalf("a report during a challenge returned %v, expected %v", err, rpcerror.ErrUnavailable)
	}
	h.reportRound(h.answerRound(lease))
	_, held := h.listPieces(subject)
	if err := h.reportDamage(held[:1]); !errors.Is(err, rpcerror.ErrResourceExhausted) ||
		h.getReputation().Failed != 1 {
		t.Fatalf("a report after a failure returned %v with %d failures, expected %v and 1",
			err, h.getReputation().Failed, rpcerror.ErrResourceExhausted)
	}
}

func TestWaitingScrubReportDoesNotMarkAPieceThatRepairHasStoredAgain(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newSerialHarness(t, 100)
		_, held := h.listPieces(subject)
		lease, _ := h.leaseChallenge()
		result := make(chan error, 1)
		go func() { result <- h.reportDamage(held[:2]) }()
		synctest.Wait()
		h.replaceSlot(held[0])
		h.reportRound(h.answerRound(lease))
		testcheck.RequireNoError(t, <-result)
		if lost, _ := h.listPieces(subject); !slices.Equal(lost, held[1:2]) {
			t.Fatalf("the lost pieces are %v, expected %v", lost, held[1:2])
		}
	})
}

func TestReportedPieceIsChallengedWithoutChangingTheScore(t *testing.T) {
	h := newHarness(t, 100)
	_, held := h.listPieces(subject)
	_, framed := h.listPieces(subject + 1)
	h.behaviors[subject] = func(challenge reputation.Challenge) reputation.Outcome {
		if challenge.Directed && challenge.Piece == held[0] {
			return reputation.OutcomeNotFound
		}
		return reputation.OutcomePassed
	}
	_, err := h.service.ReportSuspects(t.Context(), &auditpb.ReportSuspectsRequest{Pieces: []*auditpb.Piece{
		auditpb.NewPiece(subject, held[0], 0),
		auditpb.NewPiece(subject+1, framed[0], 0),
		{Alias: 1 << 30},
		{Alias: 1, Number: 200},
	}})
	testcheck.RequireNoError(h.t, err)
	h.runFor(10 * stepDuration)
	lost, _ := h.listPieces(subject)
	if nodeReputation := h.getReputation(); !slices.Equal(lost, held[:1]) || nodeReputation.Score != 0 ||
		nodeReputation.RandomPassed < 9 {
		t.Fatalf(
			"lost pieces are %v and the reputation is %+v, expected %v, a score of 0 and a random challenge per round",
			lost, nodeReputation, held[0],
		)
	}
	h.requireNoPenalty(subject)
}

func TestOperatorSuspensionLastsUntilReinstatement(t *testing.T) {
	h := newHarness(t, 20)
	h.setSetting("reputation.disqualify_delay", "1m")
	for _, suspend := range []bool{true, false} {
		_, err := h.service.SetSuspension(t.Context(),
			&auditpb.ChangeSuspension{Alias: uint32(subject), Suspend: suspend, Reason: "ticket 1"})
		testcheck.RequireNoError(h.t, err)
		h.runFor(5 * time.Minute)
		node, err := h.service.GetNodeAudit(t.Context(), &auditpb.GetNodeAuditRequest{Node: "070000"})
		testcheck.RequireNoError(h.t, err)
		if facts := fleet.Facts(node.Facts); facts.HasAny(fleet.Suspended) != suspend || facts.IsFinal() ||
			node.History.StatusReason != "ticket 1" {
			t.Fatalf("node is %v after suspend=%t", node, suspend)
		}
	}
	if _, err := h.service.SetSuspension(t.Context(), &auditpb.ChangeSuspension{Alias: testNodeCount + 1}); err == nil {
		t.Fatal("reinstating an unknown node succeeded, expected an error")
	}
}

func TestNodeIsVettedAfterEnoughPassesAndTime(t *testing.T) {
	h := newHarness(t, 20)
	h.setSetting("reputation.vetting_passes", "5")
	h.setSetting("reputation.vetting_period", "20m")
	h.runFor(19 * time.Minute)
	if !h.getFacts(subject).HasAny(fleet.Unvetted) {
		t.Fatalf("reputation is %+v after 19 minutes, expected the node to be unvetted", h.getReputation())
	}
	h.runUntil("vetted", 5*time.Minute, func() bool { return !h.getFacts(subject).HasAny(fleet.Unvetted) })
}

package audit

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/auditpb"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/restorepb"
)

// The node answers nothing until repair has replaced its pieces, and keeps only those that it was asked for.
func TestExitNeedsPiecesThatTheNodeWasNotAskedFor(t *testing.T) {
	for _, test := range []struct {
		pendingCount               int
		isPaused, hasDroppedPieces bool
	}{
		{0, false, true}, {16, false, true}, {32, false, true}, {32, false, false},
		{0, true, true}, {31, true, true}, {31, true, false},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			h := newHarness(t, 500)
			h.runFor(time.Minute)
			h.behaviors[subject] = answerAlways(reputation.OutcomeUnanswered)
			h.runUntil("pending challenges", time.Hour, func() bool {
				return len(h.getReputation().Pending) >= test.pendingCount
			})
			h.setSetting("audit.paused", fmt.Sprint(test.isPaused))
			h.requestExit()
			h.runFor(time.Minute)
			h.removePieces()
			h.failOver()
			var requested []ids.PieceID
			for _, pending := range h.getReputation().Pending {
				requested = append(requested, pending.Piece)
			}
			clear(h.behaviors)
			if test.hasDroppedPieces {
				h.behaviors[subject] = keepPieces(requested)
			}
			h.setSetting("audit.paused", "false")
			if hasExited := h.finishExit(); hasExited == test.hasDroppedPieces {
				t.Fatalf("exited is %t (%s), expected %t", hasExited, h.getReputation().StatusReason, !hasExited)
			}
		})
	}
}

func TestReinstatedExitMustProveItsSample(t *testing.T) {
	suspendNode := func(h *harness) {
		_, err := h.service.SetSuspension(h.t.Context(), &auditpb.ChangeSuspension{Alias: uint32(subject), Suspend: true})
		testcheck.RequireNoError(h.t, err)
	}
	retireNode := (*harness).retireSubject
	discloseSample := func(h *harness) {
		testcheck.RequireNoError(h.t, h.service.DiscloseExitSamples(h.t.Context(), []ids.NodeAlias{subject}))
	}
	for name, steps := range map[string][]func(*harness){
		"suspended before the disclosure": {suspendNode, discloseSample},
		"suspended after the disclosure":  {discloseSample, suspendNode},
		"retired before the disclosure":   {retireNode, discloseSample},
		"retired after the disclosure":    {discloseSample, retireNode},
	} {
		for _, hasDroppedPieces := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/dropped=", hasDroppedPieces), func(t *testing.T) {
				h := newHarness(t, 200)
				h.requestExit()
				h.removePieces()
				for _, runStep := range steps {
					runStep(h)
				}
				if hasDroppedPieces {
					h.behaviors[subject] = keepPieces(nil)
				}
				h.failOver()
				h.runFor(time.Minute)
				if h.state.AllowsGarbageCollection(subject) {
					t.Error("garbage collection is allowed, expected the sample to prevent it")
				}
				_, err := h.service.SetSuspension(t.Context(), &auditpb.ChangeSuspension{Alias: uint32(subject)})
				testcheck.RequireNoError(t, err)
				if hasExited := h.finishExit(); hasExited == hasDroppedPieces {
					t.Fatalf("exited is %t (%s), expected %t", hasExited, h.getReputation().StatusReason, !hasExited)
				}
			})
		}
	}
}

func (h *harness) countSampleRows() (rowCount int) {
	store := h.groups.GetTestGroup(ids.ControlGroup).CloneStore()
	testcheck.RequireNoError(h.t, kv.ScanPrefix(store, []byte{byte(control.TagAudit), 'b'}, func(_, _ []byte) error {
		rowCount++
		return nil
	}))
	return rowCount
}

func TestSampleHasDistinctPiecesAndPreventsCollectionUntilItsVerdict(t *testing.T) {
	for _, pieceCount := range []int{1, 500, 1500} {
		t.Run(fmt.Sprint(pieceCount), func(t *testing.T) {
			h := newHarness(t, pieceCount)
			h.requestExit()
			h.runFor(time.Minute)
			if h.state.AllowsGarbageCollection(subject) || h.state.AllowsExit(subject) || h.countSampleRows() == 0 {
				t.Fatalf("sample is %+v, expected a stored one that blocks collection and the exit",
					h.getReputation().Sample)
			}
			isRequested := map[ids.PieceID]bool{}
			h.behaviors[subject] = func(challenge reputation.Challenge) reputation.Outcome {
				isRequested[challenge.Piece] = true
				return reputation.OutcomePassed
			}
			if !h.finishExit() || !h.state.AllowsGarbageCollection(subject) || h.countSampleRows() > 0 {
				t.Fatalf("sample is %+v with %d rows, expected a passed one without rows",
					h.getReputation().Sample, h.countSampleRows())
			}
			if expected := min(pieceCount, reputation.SampleSize); len(isRequested) != expected {
				t.Fatalf("the node was asked for %d pieces, expected %d", len(isRequested), expected)
			}
		})
	}
}

func TestExitEndsSoonAfterADiskThatFailedTheSampleReturns(t *testing.T) {
	for _, outcome := range []reputation.Outcome{reputation.OutcomeNotFound, reputation.OutcomeUnanswered} {
		t.Run(outcome.String(), func(t *testing.T) {
			h := newHarness(t, 200)
			h.requestExit()
			h.removePieces()
			h.behaviors[subject] = answerAlways(outcome)
			testcheck.RequireNoError(t, h.service.DiscloseExitSamples(t.Context(), []ids.NodeAlias{subject}))
			timeout := 10 * time.Minute
			if outcome == reputation.OutcomeUnanswered {
				timeout += verdictTimeout
			}
			h.runUntil("a suspension", timeout, h.isSuspended)
			h.runFor(time.Hour)
			clear(h.behaviors)
			h.runUntil("the exit", 2*time.Minute, func() bool { return h.state.AllowsExit(subject) })
			h.requireNoPenalty()
		})
	}
}

// The node causes its suspension, so that its sample is disclosed while it still holds its pieces.
func TestSampleThatEndsASuspensionDoesNotEndTheExit(t *testing.T) {
	h := newSuspendedHarness(t)
	h.advanceSamples()
	h.requestExit()
	h.requireAwaitsSample(false)
	clear(h.behaviors)
	h.runUntil("reinstated", 10*time.Minute, func() bool { return !h.isSuspended() })
	h.advanceSamples()
	h.behaviors[subject] = dropSegments(100, reputation.OutcomeNotFound)
	if h.finishExit() || h.getReputation().Status != reputation.StatusDisqualified {
		t.Fatalf("reputation is %+v, expected a disqualification", h.getReputation())
	}
}

func TestSuspensionThatSpansTheUpgradeGetsASample(t *testing.T) {
	for _, expected := range []reputation.Status{reputation.StatusGood, reputation.StatusDisqualified} {
		t.Run(fmt.Sprint(expected), func(t *testing.T) {
			h := newHarness(t, 200)
			h.featureVersion.Store(feature.Version3)
			h.setSetting("reputation.disqualify_delay", "5m")
			h.behaviors[subject] = answerAlways(reputation.OutcomeNotFound)
			h.runFor(15 * time.Minute)
			if !h.isSuspended() {
				t.Fatalf("status is %d before the upgrade, expected a suspension", h.getReputation().Status)
			}
			if expected == reputation.StatusGood {
				clear(h.behaviors)
			}
			h.featureVersion.Store(feature.Version4)
			h.runUntil("the verdict", 2*time.Minute, func() bool { return h.getReputation().Status == expected })
		})
	}
}

func TestExitThatSpansTheUpgradeDisqualifiesNoNode(t *testing.T) {
	for corruptCount, expected := range map[int]reputation.Status{
		2: reputation.StatusGood, 6: reputation.StatusSuspendedByOperator,
	} {
		t.Run(fmt.Sprint(corruptCount), func(t *testing.T) {
			const initialCount, remainingCount = 2000, 691
			h := newHarness(t, initialCount)
			h.featureVersion.Store(feature.Version3)
			h.requestExit()
			_, held := h.listPieces(subject)
			for _, piece := range held[:initialCount-remainingCount] {
				h.replaceHolder(piece, 0)
			}
			h.featureVersion.Store(feature.Version4)
			h.runFor(time.Minute)
			h.behaviors[subject] = dropSegments(initialCount-corruptCount, reputation.OutcomeInvalidProof)
			h.finishExit()
			if actual := h.getReputation(); actual.Status != expected {
				t.Fatalf("status is %d (%s), expected %d", actual.Status, actual.StatusReason, expected)
			}
		})
	}
}

// In the lost entries, the node may have passed its sample and collected the pieces.
func TestRestoreDiscardsASampleExactlyIfItVoidsChallenges(t *testing.T) {
	for _, keepsChallenges := range []bool{true, false} {
		t.Run(fmt.Sprint(keepsChallenges), func(t *testing.T) {
			h := newHarness(t, 200)
			h.requestExit()
			incarnation := &restorepb.Incarnation{Number: 1, KeepsChallenges: keepsChallenges}
			command := &restorepb.Command{Operation: &restorepb.Command_StartIncarnation{StartIncarnation: incarnation}}
			_, err := control.Propose(t.Context(), h.service.group, control.TagIncarnation, command)
			testcheck.RequireNoError(t, err)
			sample := h.getReputation().Sample
			if sample.IsLate == keepsChallenges || keepsChallenges && sample.Size != 200 {
				t.Fatalf("sample is %+v, expected it to be kept: %t", sample, keepsChallenges)
			}
		})
	}
}

func TestExitRequestIsRefusedUntilTheUpgradeHasEnded(t *testing.T) {
	h := newHarness(t, 1)
	testcheck.RequireNoError(t, h.service.CheckExit())
	h.featureVersion.Store(feature.Version3)
	if err := h.service.CheckExit(); !errors.Is(err, feature.ErrUnsupported) {
		t.Fatalf("CheckExit returned %v, expected %v", err, feature.ErrUnsupported)
	}
}

func (h *harness) requireAwaitsSample(expected bool) {
	h.t.Helper()
	if facts := h.getFacts(subject); !facts.HasAny(fleet.Exiting) || facts.HasAny(fleet.AwaitsSample) != expected {
		h.t.Fatalf("facts are %b, expected an exit with AwaitsSample %t", facts, expected)
	}
}

func TestExitAwaitsItsSampleAcrossAFailover(t *testing.T) {
	h := newHarness(t, 20)
	request := &controlpb.RequestExit{Alias: uint32(subject)}
	h.proposeCore(&controlpb.Command{Operation: &controlpb.Command_RequestExit{RequestExit: request}})
	h.requireAwaitsSample(true)
	h.failOver()
	h.requireAwaitsSample(true)
	h.advanceSamples()
	h.requireAwaitsSample(false)
}

// A node that knows its last batch could otherwise erase everything else, and stay offline until it has no slot.
func TestExitMovesNoPieceWhileItsOnlySampleIsDisclosed(t *testing.T) {
	for _, isExitFirst := range []bool{true, false} {
		t.Run(fmt.Sprint(isExitFirst), func(t *testing.T) {
			h := newSuspendedHarness(t)
			if isExitFirst {
				h.requestExit()
			}
			clear(h.behaviors)
			h.runUntil("the last batch", 10*time.Minute, func() bool {
				sample := h.getReputation().Sample
				return sample.Stage == reputation.SampleDisclosed && sample.DisclosedCount == sample.Size
			})
			h.setOffline(true)
			h.requestExit()
			h.requireAwaitsSample(true)
			h.setOffline(false)
			h.runUntil("a sealed sample", 5*time.Minute, func() bool {
				return !h.getFacts(subject).HasAny(fleet.AwaitsSample)
			})
			if sample := h.getReputation().Sample; sample.Stage != reputation.SampleSealed || sample.Size != 200 {
				t.Fatalf("sample is %+v when the moves start, expected a sealed one of 200 pieces", sample)
			}
		})
	}
}

func TestSampleIsLateIfAnotherCommandFollowsTheUpgradeFirst(t *testing.T) {
	h := newHarness(t, 20)
	h.featureVersion.Store(feature.Version3)
	h.requestExit()
	h.featureVersion.Store(feature.Version4)
	command := &auditpb.ChangeSuspension{Alias: uint32(subject)}
	testcheck.RequireNoError(t, h.service.proposer.ChangeSuspension(t.Context(), command))
	if sample := h.getReputation().Sample; !sample.IsLate {
		t.Fatalf("sample is %+v, expected a late one", sample)
	}
}

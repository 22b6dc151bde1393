package audit

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/proto/auditpb"
)

// verdictTimeout is the default of containment.overdue, by which a stalling node postpones its verdict.
const verdictTimeout = 10 * time.Minute

// newSuspendedHarness returns a harness whose subject has lost every piece, and has its
// recheck in 5 minutes.
func newSuspendedHarness(t *testing.T) *harness {
	h := newHarness(t, 200)
	h.setSetting("reputation.disqualify_delay", "5m")
	h.behaviors[subject] = answerAlways(reputation.OutcomeNotFound)
	h.runUntil("suspended", 5*time.Minute, func() bool { return h.getReputation().IsSuspended() })
	return h
}

func (h *harness) requireDisqualificationByRecheck() {
	h.t.Helper()
	h.runUntil("a verdict", 10*time.Minute, func() bool { return !h.getReputation().IsSuspended() })
	if actual := h.getReputation(); actual.Status != reputation.StatusDisqualified {
		h.t.Fatalf("reputation is %+v, expected a disqualification", actual)
	}
}

// The filter would trash the failed pieces that repair has replaced, before their recheck.
func TestSuspendedNodeGetsNoGarbageCollectionFilter(t *testing.T) {
	h := newSuspendedHarness(t)
	if h.state.HasOpenChallenge(subject) || h.state.AllowsGarbageCollection(subject) {
		t.Fatalf("reputation is %+v, expected the suspension alone to prevent garbage collection", h.getReputation())
	}
	delete(h.behaviors, subject)
	h.runUntil("garbage collection", 10*time.Minute, func() bool { return h.state.AllowsGarbageCollection(subject) })
}

func TestRecheckIgnoresPiecesThatRepairStoredBack(t *testing.T) {
	h := newSuspendedHarness(t)
	for _, failure := range h.getReputation().Failures {
		h.replaceSlot(failure.Piece)
	}
	delete(h.behaviors, subject)
	h.requireDisqualificationByRecheck()
}

func TestRecheckOfOnePieceDoesNotReinstate(t *testing.T) {
	h := newSuspendedHarness(t)
	recovered := h.getReputation().Failures[0].Piece
	h.behaviors[subject] = func(challenge reputation.Challenge) reputation.Outcome {
		if challenge.Piece == recovered {
			return reputation.OutcomePassed
		}
		return reputation.OutcomeNotFound
	}
	h.requireDisqualificationByRecheck()
}

func TestDisqualificationIsOverturnedOnlyWithProof(t *testing.T) {
	h := newSuspendedHarness(t)
	h.requireDisqualificationByRecheck()
	request := &auditpb.ChangeSuspension{Alias: uint32(subject), Reason: "the disk is mounted again"}
	lost, _ := h.listPieces(subject)
	for name, answer := range map[string]behavior{
		"half of its pieces": dropSegments(100, reputation.OutcomeNotFound),
		"its failed pieces": func(challenge reputation.Challenge) reputation.Outcome {
			if slices.Contains(lost, challenge.Piece) {
				return reputation.OutcomeUnanswered
			}
			return reputation.OutcomePassed
		},
	} {
		h.behaviors[subject] = answer
		if _, err := h.service.SetSuspension(t.Context(), request); !errors.Is(err, errPiecesUnproven) {
			t.Fatalf("reinstating a node that lacks %s returned %v, expected %v", name, err, errPiecesUnproven)
		}
	}
	delete(h.behaviors, subject)
	_, err := h.service.SetSuspension(t.Context(), request)
	testcheck.RequireNoError(t, err)
	h.failOver()
	h.runFor(time.Minute)
	lost, _ = h.listPieces(subject)
	if actual := h.getReputation(); !h.getFacts(subject).IsEligible() || len(lost) > 0 ||
		actual.LastPassAt <= actual.StatusChangedAt {
		t.Fatalf("reputation is %+v with the lost pieces %v, expected an audited member with none", actual, lost)
	}
}

func TestMassVerdictRaisesAnAlertForAnHour(t *testing.T) {
	h := newSuspendedHarness(t)
	if alerts := h.getStatus().Alerts; len(alerts) > 0 {
		t.Fatalf("alerts are %q after one verdict, expected none", alerts)
	}
	for offset := range ids.NodeAlias(minimumMassVerdict) {
		h.behaviors[subject+offset] = answerAlways(reputation.OutcomeNotFound)
	}
	h.runUntil("the alert", 5*time.Minute, func() bool { return h.hasAlert("5 nodes were suspended or disqualified") })
	h.runUntil("no alert", 70*time.Minute, func() bool { return len(h.getStatus().Alerts) == 0 })
}

func TestLowCoverageRaisesAnAlert(t *testing.T) {
	h := newHarness(t, 20)
	h.setSetting("audit.bandwidth_limit", "100B")
	h.runUntil("the alert", 15*time.Minute, func() bool { return h.hasAlert("coverage is low") })
	h.setSetting("audit.bandwidth_limit", "10MB")
	h.runUntil("no alert", time.Minute, func() bool { return len(h.getStatus().Alerts) == 0 })
}

func TestPiecesThatRepairFoundMissingCountAfterTheirReplacement(t *testing.T) {
	h := newHarness(t, 100)
	h.runFor(time.Minute)
	h.behaviors[subject] = func(challenge reputation.Challenge) reputation.Outcome {
		if challenge.Directed {
			return reputation.OutcomeNotFound
		}
		return reputation.OutcomePassed
	}
	request := &auditpb.ReportSuspectsRequest{}
	for _, alias := range []ids.NodeAlias{subject, subject + 1} {
		_, held := h.listPieces(alias)
		for _, piece := range held[:6] {
			h.replaceSlot(piece)
			lost := auditpb.NewStripe(alias, reputation.Challenge{Piece: piece, Directed: true})
			request.LostPieces = append(request.LostPieces, lost)
		}
	}
	_, err := h.service.ReportSuspects(
		peerauth.WithPeer(t.Context(), peerauth.Peer{Role: pki.RoleCoordinator}), request,
	)
	testcheck.RequireNoError(t, err)
	h.requireEveryNodeEligible()
	h.runUntil("suspended", time.Minute, func() bool { return h.getReputation().IsSuspended() })
	h.requireNoPenalty(subject)
}

func TestDisqualificationIsNotOverturnedBecauseRepairReplacedThePieces(t *testing.T) {
	h := newSuspendedHarness(t)
	h.requireDisqualificationByRecheck()
	for _, id := range h.segments {
		segment := h.getSegment(id)
		number, _ := segment.FindSlot(subject)
		segment.Slots[number].Alias = 0
		segment.Slots[number].Lost = false
		h.putSegment(segment)
	}
	h.failOver()
	request := &auditpb.ChangeSuspension{Alias: uint32(subject)}
	if _, err := h.service.SetSuspension(t.Context(), request); !errors.Is(err, errPiecesUnproven) {
		t.Fatalf("reinstating a wiped node returned %v, expected %v", err, errPiecesUnproven)
	}
	clear(h.behaviors)
	_, err := h.service.SetSuspension(t.Context(), request)
	testcheck.RequireNoError(t, err)
}

func TestDisqualificationOfANodeOnASlowLinkIsOverturned(t *testing.T) {
	h := newSuspendedHarness(t)
	h.requireDisqualificationByRecheck()
	requestCount := 0
	h.behaviors[subject] = func(reputation.Challenge) reputation.Outcome {
		requestCount++
		if requestCount > 100 && requestCount <= 200 {
			return reputation.OutcomeVoid
		}
		return reputation.OutcomePassed
	}
	_, err := h.service.SetSuspension(t.Context(), &auditpb.ChangeSuspension{Alias: uint32(subject)})
	testcheck.RequireNoError(t, err)
}

// stallUntilDisclosure makes every challenge of the subject time out, and returns when its verdict starts.
func (h *harness) stallUntilDisclosure() {
	h.t.Helper()
	h.behaviors[subject] = answerAlways(reputation.OutcomeUnanswered)
	h.runUntil("the disclosure", 10*time.Minute, func() bool {
		return h.getReputation().Sample.Stage == reputation.SampleDisclosed
	})
}

func TestDiskThatHangsBrieflyAtItsVerdictIsNotDisqualified(t *testing.T) {
	for name, values := range map[string]map[string]string{
		"defaults":             nil,
		"long offline timeout": {"containment.overdue": "1m", "node.offline_timeout": "10m"},
	} {
		t.Run(name, func(t *testing.T) {
			h := newSuspendedHarness(t)
			for setting, value := range values {
				h.setSetting(setting, value)
			}
			h.stallUntilDisclosure()
			h.runFor(verdictTimeout / 2)
			delete(h.behaviors, subject)
			h.runUntil("a verdict", 10*time.Minute, func() bool { return !h.getReputation().IsSuspended() })
			if actual := h.getReputation(); actual.Status != reputation.StatusGood {
				t.Fatalf("status is %d (%s), expected %d", actual.Status, actual.StatusReason, reputation.StatusGood)
			}
		})
	}
}

func TestFailoverDoesNotPostponeTheVerdictOfAStallingNode(t *testing.T) {
	h := newSuspendedHarness(t)
	h.stallUntilDisclosure()
	h.runFor(8 * time.Minute)
	h.failOver()
	h.requireDisqualificationByRecheck()
}

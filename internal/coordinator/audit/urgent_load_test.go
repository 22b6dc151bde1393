package audit

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/proto/auditpb"
)

const lineBytesPerReport = 1 << 20

// startAuditTimeouts returns a worker that reports reads, and whose audits of subject time out.
func startAuditTimeouts(t *testing.T, reads *auditpb.NodeReads) (*harness, *testWorker) {
	h := newHarness(t, 50)
	worker := &testWorker{name: "only", reads: []*auditpb.NodeReads{reads}}
	h.runWorkers(2*time.Minute, func() {}, worker)
	h.behaviors[subject] = answerAlways(reputation.OutcomeUnanswered)
	return h, worker
}

func (h *harness) requireContainment(isExpected bool) {
	h.t.Helper()
	if actual := h.getFacts(subject).HasAny(fleet.Contained); actual != isExpected {
		h.t.Fatalf("contained is %t, expected %t", actual, isExpected)
	}
}

func TestUrgentRepairPostponesContainmentUntilItEnds(t *testing.T) {
	h, worker := startAuditTimeouts(t, &auditpb.NodeReads{Alias: uint32(subject), UrgentBytes: lineBytesPerReport})
	h.runWorkers(4*time.Minute, func() { h.requireContainment(false) }, worker)
	if len(h.getReputation().Pending) == 0 {
		t.Fatal("no challenge is pending, expected those that timed out")
	}
	worker.reads = nil
	h.runWorkers(2*time.Minute, func() {}, worker)
	h.requireContainment(true)
}

func TestEndlessUrgentRepairDoesNotPreventContainment(t *testing.T) {
	h, worker := startAuditTimeouts(t, &auditpb.NodeReads{Alias: uint32(subject), UrgentBytes: lineBytesPerReport})
	h.runWorkers(7*time.Minute, func() {}, worker)
	h.requireContainment(true)
}

func TestUrgentRepairAtAnotherNodeExemptsTheFirstRetry(t *testing.T) {
	h, worker := startAuditTimeouts(t, &auditpb.NodeReads{Alias: uint32(subject) + 1, UrgentBytes: lineBytesPerReport})
	hadExemptRetry := false
	h.runWorkers(3*time.Minute, func() {
		pending := h.getReputation().Pending
		hadExemptRetry = hadExemptRetry || len(pending) > 0 && pending[0].LastAttemptAt > pending[0].OpenedAt && !pending[0].Attributed
	}, worker)
	if !hadExemptRetry {
		t.Error("the first retry contained the node, expected only a pending challenge")
	}
	h.requireContainment(true)
}

func TestOtherLoadPostponesContainmentByOneAttempt(t *testing.T) {
	for name, reads := range map[string]*auditpb.NodeReads{
		"downloads":         {Alias: uint32(subject), CustomerBytes: lineBytesPerReport},
		"background repair": {Alias: uint32(subject), OtherBytes: lineBytesPerReport, BackgroundBytes: lineBytesPerReport},
	} {
		t.Run(name, func(t *testing.T) {
			h, worker := startAuditTimeouts(t, reads)
			hadExemptTimeout := false
			h.runWorkers(3*time.Minute, func() {
				isExempt := len(h.getReputation().Pending) > 0 && !h.getFacts(subject).HasAny(fleet.Contained)
				hadExemptTimeout = hadExemptTimeout || isExempt
			}, worker)
			if !hadExemptTimeout {
				t.Error("the first timeout contained the node, expected only a pending challenge")
			}
			h.requireContainment(true)
		})
	}
}

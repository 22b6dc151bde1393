package audit

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/proto/auditpb"
)

func TestLoadExemptsNothingAfterItHasEnded(t *testing.T) {
	h := newHarness(t, 50)
	worker := &testWorker{name: "only", refusesPieces: isSubject, reads: []*auditpb.NodeReads{{
		Alias: uint32(subject), ServedCount: 5, BusyCount: 20,
		ServedBytes: 600_000, UnservedBytes: 2_400_000, OtherBytes: 600_000,
	}}}
	h.runWorkers(2*time.Minute, h.requireEveryNodeEligible, worker)
	worker.reads = nil
	h.runWorkers(5*time.Minute, func() {}, worker)
	h.requireUnhealthy(isSubject)
}

func TestRegularFailoversDoNotConcealACheater(t *testing.T) {
	h := newHarness(t, 50)
	h.setSetting("service.challenge_interval", "5m")
	worker := &testWorker{name: "only", refusesPieces: isSubject}
	for range 12 {
		h.runWorkers(time.Minute, func() {}, worker)
		h.failOver()
	}
	h.requireUnhealthy(isSubject)
}

// A new leader can close a service interval before it has the result of any audit.
func TestFailoverIsNoMassFailure(t *testing.T) {
	h := newHarness(t, 50)
	h.setSetting("service.challenge_interval", "1m")
	worker := &testWorker{name: "only", refusesPieces: isSubject, hasErrorStatus: true}
	h.runWorkers(5*time.Minute, func() {}, worker)
	h.requireUnhealthy(isSubject)

	h.failOver()
	h.groups.AdvanceTime(15 * time.Second)
	h.reportService(peerauth.WithPeer(t.Context(), peerauth.Peer{Role: pki.RoleWorker, Name: worker.name}), worker)
	if facts := h.getFacts(subject); facts&(fleet.Unserving|fleet.PayProtected) != fleet.Unserving {
		t.Fatalf("facts are %b, expected the node to be unserving and unpaid", facts)
	}
}

func TestRegularFailoversDoNotConcealABrokenRoute(t *testing.T) {
	h := newHarness(t, 50)
	worker := &testWorker{name: "only", isUnrouted: isInMajority}
	for range 24 {
		h.failOver()
		h.runWorkers(30*time.Second, func() {}, worker)
	}
	worker.isUnrouted = nil
	h.runWorkers(3*time.Minute, func() {
		if facts := h.getFacts(subject); facts.HasAny(fleet.Unserving) {
			t.Fatalf("facts are %b, expected the node to be serving", facts)
		}
	}, worker)
}

func TestBackgroundBytesExemptOnlyTimeoutsOfBackgroundReads(t *testing.T) {
	const readBytes = 128 << 10
	for name, backgroundCount := range map[string]uint64{"urgent": 0, "background": 1} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 50)
			worker := &testWorker{name: "only", reads: []*auditpb.NodeReads{{
				Alias: uint32(subject), BackgroundBytes: 100_000, UnservedCount: 1, UnservedBytes: readBytes,
				UnservedBackgroundCount: backgroundCount, UnservedBackgroundBytes: backgroundCount * readBytes,
			}}}
			h.runWorkers(5*time.Minute, func() {}, worker)
			if actual := h.getFacts(subject).HasAny(fleet.Unserving); actual != (backgroundCount == 0) {
				t.Errorf("unserving is %t, expected %t", actual, !actual)
			}
		})
	}
}

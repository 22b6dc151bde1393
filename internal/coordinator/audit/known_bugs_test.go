package audit

import (
	"errors"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/proto/auditpb"
	"github.com/nimbara/nimbara/proto/restorepb"
)

// An honest node whose line the urgent reads fill gives the same reports.
func TestOwnersUrgentRepairDoesNotDelayContainment(t *testing.T) {
	h, worker := startAuditTimeouts(t, &auditpb.NodeReads{Alias: uint32(subject), UrgentBytes: lineBytesPerReport})
	h.runWorkers(3*time.Minute, func() {}, worker)
	bug := testcheck.KnownBug{Name: "known-35", ExpectedError: errors.New("the node is not contained after 3 minutes")}
	testcheck.ExpectFailure(t, bug, func() error {
		if !h.getFacts(subject).HasAny(fleet.Contained) {
			return bug.ExpectedError
		}
		return nil
	})
}

// The node may have answered in the lost entries, and collected the piece since.
func TestRestoreOfAnOldBackupKeepsPendingChallenges(t *testing.T) {
	h := newHarness(t, 50)
	h.behaviors[subject] = answerAlways(reputation.OutcomeUnanswered)
	h.runUntil("a pending challenge", 5*time.Minute, h.hasPending)
	start := &restorepb.Command_StartIncarnation{StartIncarnation: &restorepb.Incarnation{Number: 1}}
	_, err := control.Propose(t.Context(), h.service.group, control.TagIncarnation, &restorepb.Command{Operation: start})
	testcheck.RequireNoError(t, err)
	bug := testcheck.KnownBug{Name: "known-38", ExpectedError: errors.New("no challenge is pending")}
	testcheck.ExpectFailure(t, bug, func() error {
		if !h.hasPending() {
			return bug.ExpectedError
		}
		return nil
	})
}

func TestFrequentFailoversDoNotPreventContainment(t *testing.T) {
	h := newHarness(t, 50)
	workers := []*testWorker{{name: "restarting", crashesAtTimeouts: true}, {name: "working"}}
	h.runWorkers(time.Minute, h.requireEveryNodeEligible, workers...)
	h.behaviors[subject] = answerAlways(reputation.OutcomeUnanswered)
	bug := testcheck.KnownBug{Name: "followup-21", ExpectedError: errors.New("the node is not contained after 10 minutes of failovers")}
	testcheck.ExpectFailure(t, bug, func() error {
		for range 120 {
			h.failOver()
			h.runWorkers(5*time.Second, func() {}, workers...)
			if h.getFacts(subject).HasAny(fleet.Contained) {
				return nil
			}
		}
		return bug.ExpectedError
	})
}

package e2e

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/lab/faults"
	"github.com/nimbara/nimbara/internal/lab/faults/schedule"
	"github.com/nimbara/nimbara/internal/lab/faults/wallclock"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

// runFaults fails the test on any violation, and unless every one of expectedFaults occurred.
func runFaults(t *testing.T, seed uint64, kinds []schedule.Kind, expectedFaults ...string) faults.Result {
	t.Helper()
	t.Parallel()
	options := faults.NewOptions()
	options.Launch, options.Progress, options.HealTimeout = devtest.Reserve(t), t.Output(), devtest.WaitTimeout
	options.Seed, options.Kinds, options.Duration = seed, kinds, 12*time.Second
	result, err := faults.Run(t.Context(), options)
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, result.GetError())
	for _, fault := range expectedFaults {
		if result.Faults[fault] == 0 {
			t.Errorf("the faults were %v, expected %s among them", result.Faults, fault)
		}
	}
	return result
}

func TestPromisesHoldUnderAShortFaultSchedule(t *testing.T) {
	result := runFaults(
		t, 2, nil, "coordinator/stale-quorum", "coordinator/kill-all", "node/wipe", "node/exit", "worker/partition",
	)
	for check, caseCount := range result.Checked {
		if caseCount == 0 {
			t.Errorf("the check %s examined no case", check)
		}
	}
}

func TestRetriedWritesLeaveTheLaterWrite(t *testing.T) {
	runFaults(t, 4, []schedule.Kind{schedule.KindLoseReplies}, "gateway/lose-replies", "worker/lose-replies")
}

func TestWritesAbandonedAtAPausedGatewayLeaveTheLaterWrite(t *testing.T) {
	result := runFaults(t, 10, []schedule.Kind{schedule.KindPause}, "gateway/pause")
	if result.Checked[faults.CheckAbandonedWrite] == 0 {
		t.Errorf("the check %s examined no case", faults.CheckAbandonedWrite)
	}
}

func TestFullDisksAndPowerLossLoseNoReceiptedPiece(t *testing.T) {
	runFaults(t, 6, []schedule.Kind{schedule.KindFullDisk, schedule.KindKillAll},
		"node/full-disk", "node/kill-all", "coordinator/full-disk", "coordinator/kill-all")
}

func TestClockJumpsPenaliseNobodyAndCollectNothingEarly(t *testing.T) {
	if err := wallclock.CheckSupport(); err != nil {
		t.Skip(err)
	}
	runFaults(
		t, 8, []schedule.Kind{schedule.KindClockJump}, "coordinator/clock-jump", "worker/clock-jump", "node/clock-jump",
	)
}

func TestMembershipChangesAndARestoreLoseNothing(t *testing.T) {
	runFaults(
		t,
		10,
		[]schedule.Kind{schedule.KindMembership, schedule.KindRestore},
		"coordinator/membership",
		"coordinator/restore",
	)
}

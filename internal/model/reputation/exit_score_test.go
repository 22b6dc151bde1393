package reputation

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/settings"
)

// The exit removes the pieces at a constant rate, and the corrupt ones, which are 0.15%, last.
func TestSlowExitWithCorruptLastPiecesIsNotSuspended(t *testing.T) {
	const initialCount, corruptCount, exitDuration = 360_000, 540, 24 * time.Hour
	bug := testcheck.KnownBug{Name: "backlog-3", Symptom: errors.New("the audit score suspended the node")}
	testcheck.ExpectFailure(t, bug, func() error {
		policy := NewPolicy(settings.Values{})
		random := rand.New(rand.NewPCG(1, 1))
		record := &Record{ExitPieceCount: initialCount}
		for elapsed := time.Duration(0); elapsed < exitDuration && !record.IsSuspended(); {
			remainingCount := initialCount - int64(elapsed/(exitDuration/initialCount))
			pieceIndex := random.Int64N(remainingCount)
			attempt := Attempt{Outcome: OutcomePassed, Time: clustertime.Time(elapsed), PieceCount: remainingCount}
			if pieceIndex < corruptCount {
				attempt.Outcome = OutcomeInvalidProof
			}
			// Generation distinguishes the pieces.
			record.RecordFirstAttempt(policy, Challenge{Generation: uint32(pieceIndex)}, attempt)
			if record.Score > 0 {
				elapsed += policy.EscalatedInterval
			} else {
				elapsed += policy.CoverageInterval
			}
		}
		record.JudgeExit(clustertime.Time(exitDuration))
		if record.IsSuspended() {
			return fmt.Errorf("%w: %s", bug.Symptom, record.StatusReason)
		}
		return nil
	})
}

// newExitRecord returns the record of an exiting node after failedCount failures of reported pieces.
func newExitRecord(initialCount, remainingCount int64, failedCount uint32) *Record {
	record := &Record{ExitPieceCount: initialCount}
	for generation := range failedCount {
		attempt := Attempt{Outcome: OutcomeInvalidProof, PieceCount: remainingCount}
		record.RecordFirstAttempt(policy, Challenge{Generation: generation, Directed: true}, attempt)
	}
	return record
}

func TestTruncatedFailureCountIsNotDividedByExitPieceCount(t *testing.T) {
	for _, initialCount := range []int64{4000, 360_000} {
		for failedCount, expectsSuspension := range map[uint32]bool{6: false, 10: false, 11: true, 16: true} {
			if record := newExitRecord(initialCount, 1500, failedCount); record.IsSuspended() != expectsSuspension {
				t.Errorf("%d failures of %d initial pieces: verdict is %q, expected suspension: %t",
					failedCount, initialCount, record.StatusReason, expectsSuspension)
			}
		}
	}
}

func TestLargeExitWithElevenCorruptLastPiecesIsNotSuspended(t *testing.T) {
	bug := testcheck.KnownBug{Name: "backlog-3", Symptom: errors.New("a piece rule suspended the node")}
	testcheck.ExpectFailure(t, bug, func() error {
		if newExitRecord(360_000, 1500, 11).IsSuspended() {
			return bug.Symptom
		}
		return nil
	})
}

// The exit started with 2,000 pieces, and the first count at feature version 3 is remainingCount.
func TestExitAcrossAnUpgradeWithCorruptLastPiecesIsNotSuspended(t *testing.T) {
	const remainingCount = 691
	bug := testcheck.KnownBug{Name: "denominators-5", Symptom: errors.New("a piece rule suspended the node")}
	testcheck.ExpectFailure(t, bug, func() error {
		if newExitRecord(remainingCount, remainingCount, 6).IsSuspended() {
			return bug.Symptom
		}
		return nil
	})
}

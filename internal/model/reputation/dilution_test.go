package reputation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
)

// runSuspension fails a quarter of the challenges of a suspension, and proves all but those of isLost at the recheck.
func runSuspension(isLost func(ChallengeID) bool) *Record {
	const suspensionChallengeCount = 4000
	policy := &Policy{FeatureVersion: feature.Latest, DisqualifyDelay: 24 * time.Hour}
	record := &Record{}
	attempt := Attempt{NodeOnline: true, Attributable: true, PieceCount: 360_000}
	for id := ChallengeID(1); id <= suspensionChallengeCount; id++ {
		attempt.Time = clustertime.Time(time.Duration(id) * 20 * time.Second)
		attempt.Outcome = OutcomeNotFound
		// These passes cancel the weight of the failures that led to the suspension.
		if record.IsSuspended() && id <= suspensionChallengeCount*3/4 {
			attempt.Outcome = OutcomePassed
		}
		record.RecordFirstAttempt(policy, Challenge{ID: id, Generation: uint32(id)}, attempt)
	}
	attempt.Time = record.StatusChangedAt.Add(policy.DisqualifyDelay)
	for _, challenge := range record.ListDueRechecks(policy, attempt.Time) {
		attempt.Outcome = OutcomePassed
		if isLost(challenge.ID) {
			attempt.Outcome = OutcomeNotFound
		}
		record.RecordRepeat(policy, challenge.ID, attempt)
	}
	return record
}

func TestDeliberateFailuresDuringASuspensionDoNotConcealALoss(t *testing.T) {
	sampledID := runSuspension(func(ChallengeID) bool { return false }).Failures[MaxFailures-1].ID
	for name, test := range map[string]struct {
		isLost   func(ChallengeID) bool
		expected Status
	}{
		"the pieces that led to the suspension": {func(id ChallengeID) bool { return id <= 11 }, StatusDisqualified},
		"a few of the later pieces":             {func(id ChallengeID) bool { return id%17 == 0 }, StatusDisqualified},
		"one sampled piece":                     {func(id ChallengeID) bool { return id == sampledID }, StatusGood},
		"one earlier piece":                     {func(id ChallengeID) bool { return id == 1 }, StatusGood},
	} {
		if record := runSuspension(test.isLost); record.Status != test.expected {
			t.Errorf("without %s, status is %d because %s, expected %d",
				name, record.Status, record.StatusReason, test.expected)
		}
	}
}

func TestLossOutsideTheSampleOfFailuresPreventsAReinstatement(t *testing.T) {
	sample := runSuspension(func(ChallengeID) bool { return false }).Failures
	record := runSuspension(func(id ChallengeID) bool {
		return id%50 == 0 && !slices.ContainsFunc(sample, func(failure Failure) bool { return failure.ID == id })
	})
	bug := testcheck.KnownBug{Name: "verdicts-1", Symptom: errors.New("a node without 2% of its pieces is reinstated")}
	testcheck.ExpectFailure(t, bug, func() error {
		if record.Status == StatusGood {
			return bug.Symptom
		}
		return nil
	})
}

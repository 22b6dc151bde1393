package reputation

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
)

var policy = NewPolicy(settings.Values{})

// testNode records attempts with distinct challenges at a settable time.
type testNode struct {
	Record
	now        clustertime.Time
	pieceCount int64
	lastID     ChallengeID
}

func (node *testNode) newAttempt(outcome Outcome) Attempt {
	return Attempt{Outcome: outcome, Time: node.now, NodeOnline: true, Attributable: true, PieceCount: node.pieceCount}
}

func (node *testNode) recordOutcomes(outcome Outcome, count int) (last Challenge) {
	for range count {
		node.lastID++
		last = Challenge{
			ID:    node.lastID,
			Piece: ids.PieceID{Segment: ids.SegmentID{byte(node.lastID), byte(node.lastID >> 8)}},
		}
		node.RecordFirstAttempt(policy, last, node.newAttempt(outcome))
	}
	return last
}

func TestFailuresNeededForSuspension(t *testing.T) {
	for pieceCount, expectedCount := range map[int64]int{1: 3, 30: 3, 31: 4, 100: 6, 1000: 6, 2000: 10, 1_000_000: 11} {
		node := &testNode{pieceCount: pieceCount}
		for node.Status == StatusGood {
			node.recordOutcomes(OutcomeNotFound, 1)
		}
		if node.Failed != uint64(expectedCount) {
			t.Errorf("a node with %d pieces was suspended after %d failures, expected %d", pieceCount, node.Failed,
				expectedCount)
		}
	}
}

func TestTwoPercentLossIsSuspendedAfterAbout700Challenges(t *testing.T) {
	node := &testNode{pieceCount: 1_000_000}
	for node.Status == StatusGood && node.lastID < 10_000 {
		node.recordOutcomes(OutcomePassed, 49)
		node.recordOutcomes(OutcomeNotFound, 1)
	}
	if node.lastID != 700 {
		t.Fatalf("suspended after %d challenges, expected 700", node.lastID)
	}
}

func TestOldFailuresAndShrinkingDoNotSuspend(t *testing.T) {
	spread, shrinking := &testNode{pieceCount: 20}, &testNode{pieceCount: 1_000_000}
	for range 5 {
		spread.recordOutcomes(OutcomeNotFound, 2)
		spread.recordOutcomes(OutcomePassed, 1000)
		spread.now = spread.now.Add(FailureWindow + time.Second)
		shrinking.recordOutcomes(OutcomeNotFound, 1)
		shrinking.pieceCount = 10
	}
	if spread.Status != StatusGood || shrinking.Status != StatusGood {
		t.Fatalf("statuses are %d and %d, expected %d", spread.Status, shrinking.Status, StatusGood)
	}
}

func TestPieceFailsOnce(t *testing.T) {
	node := &testNode{pieceCount: 10}
	challenge := node.recordOutcomes(OutcomeNotFound, 1)
	for range 20 {
		challenge.ID++
		node.RecordFirstAttempt(policy, challenge, node.newAttempt(OutcomeInvalidProof))
	}
	if node.Failed != 1 || node.Score != FailureWeight {
		t.Fatalf("reputation is %+v, expected one failure", node.Record)
	}
}

func TestDeadlineCountsOnlyAttributableOnlineTime(t *testing.T) {
	node := &testNode{pieceCount: 1000}
	id := node.recordOutcomes(OutcomeUnanswered, 1).ID
	retryFor := func(duration time.Duration, isOnline, isAttributable bool) {
		for end := node.now.Add(duration); node.now < end; {
			node.now = node.now.Add(policy.GetRetryInterval(isOnline))
			attempt := Attempt{
				Outcome:      OutcomeUnanswered,
				Time:         node.now,
				NodeOnline:   isOnline,
				Attributable: isAttributable,
			}
			attempt.Outcome = node.ClassifyRetry(policy, id, attempt)
			node.RecordRepeat(policy, id, attempt)
		}
	}
	retryFor(3*policy.Deadline, false, true)
	retryFor(3*policy.Deadline, true, false)
	if facts := node.GetFacts(); facts != fleet.Contained|fleet.Unvetted {
		t.Fatalf("facts are %b, expected only containment", facts)
	}
	retryFor(policy.Deadline, true, true)
	if node.Failed != 0 || !node.GetFacts().HasAny(fleet.ContainmentOverdue) {
		t.Fatalf("reputation is %+v at the deadline, expected an overdue pending challenge", node.Record)
	}
	retryFor(policy.RetryInterval, true, true)
	if node.Failed != 1 || len(node.Pending) != 0 {
		t.Fatalf("reputation is %+v after the deadline, expected one failure", node.Record)
	}
}

func TestSilentNodeWithOnePendingChallengeIsDisqualified(t *testing.T) {
	node := &testNode{}
	id := node.recordOutcomes(OutcomeUnanswered, 1).ID
	node.RecordRepeat(policy, id, node.newAttempt(OutcomeDeadlineExceeded))
	node.sealSample(false)
	node.finishSuspension(func(Challenge) Outcome { return OutcomeUnanswered })
	if node.Status != StatusDisqualified {
		t.Fatalf("reputation is %+v, expected disqualification", node.Record)
	}
}

func TestDisqualificationIsFinal(t *testing.T) {
	node := &testNode{}
	node.Disqualify(0, "test")
	node.Suspend(0, "test")
	node.Reinstate(policy, 0, "test")
	if node.Status != StatusDisqualified {
		t.Fatalf("status is %d, expected %d", node.Status, StatusDisqualified)
	}
}

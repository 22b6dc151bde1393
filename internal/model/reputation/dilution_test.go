package reputation

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
)

// runSuspension fails a quarter of the challenges of a suspension, and proves all but those of isLost at the recheck.
func runSuspension(isLost func(ChallengeID) bool) *Record {
	const suspensionChallengeCount = 4000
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
	runRechecks(record, isLost)
	return record
}

// runRechecks proves every share but those of isLost, until the suspension has ended.
func runRechecks(record *Record, isLost func(ChallengeID) bool) {
	attempt := Attempt{NodeOnline: true, Attributable: true, Time: record.StatusChangedAt.Add(policy.DisqualifyDelay)}
	for record.IsSuspended() {
		for _, challenge := range record.ListDueRechecks(policy, attempt.Time) {
			attempt.Outcome = OutcomePassed
			if isLost(challenge.ID) {
				attempt.Outcome = OutcomeNotFound
			}
			record.RecordRepeat(policy, challenge.ID, attempt)
		}
	}
}

func TestDeliberateFailuresDuringASuspensionDoNotConcealALoss(t *testing.T) {
	var sampledID ChallengeID
	runSuspension(func(id ChallengeID) bool {
		sampledID = id
		return false
	})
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

// The node causes its own suspension, and fails every challenge during it.
func TestFailingEveryChallengeDoesNotConcealALoss(t *testing.T) {
	const nodeCount, randomChallengeCount = 20, 800
	for name, test := range map[string]struct {
		lostFraction float64
		// directedCount challenges of pieces that the node has follow each random one.
		directedCount int
		expected      Status
	}{
		"2% lost":                     {0.02, 0, StatusDisqualified},
		"2% lost, directed failures":  {0.02, 4, StatusDisqualified},
		"restored with 0.01% bit rot": {0.0001, 1, StatusGood},
	} {
		random := rand.New(rand.NewPCG(1, 2))
		for nodeIndex := range nodeCount {
			node := &testNode{pieceCount: 360_000}
			isLost := map[ChallengeID]bool{}
			for range randomChallengeCount {
				node.now = node.now.Add(policy.CoverageInterval)
				challenge := node.recordOutcomes(OutcomeNotFound, 1)
				isLost[challenge.ID] = random.Float64() < test.lostFraction
				for range test.directedCount {
					node.lastID++
					directed := Challenge{ID: node.lastID, Generation: uint32(node.lastID), Directed: true}
					node.RecordFirstAttempt(policy, directed, node.newAttempt(OutcomeNotFound))
				}
			}
			runRechecks(&node.Record, func(id ChallengeID) bool { return isLost[id] })
			if node.Status != test.expected || len(node.Failures) > MaxFailures {
				t.Errorf("%s: node %d has status %d because %s, and %d failures, expected %d and at most %d", name,
					nodeIndex, node.Status, node.StatusReason, len(node.Failures), test.expected, MaxFailures)
			}
		}
	}
}

func TestRechecksOfALongSuspensionAreSentInBatches(t *testing.T) {
	node := &testNode{pieceCount: 360_000}
	for range RandomSampleSize {
		node.now = node.now.Add(policy.CoverageInterval)
		node.recordOutcomes(OutcomeNotFound, 1)
	}
	if due := node.ListDueRechecks(policy, node.now.Add(policy.DisqualifyDelay)); len(due) != recheckBatchSize {
		t.Fatalf("%d rechecks are due, expected %d", len(due), recheckBatchSize)
	}
}

package reputation

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"

	"pgregory.net/rapid"
)

// firstSampleID is above the ID of every other challenge of a test.
const firstSampleID ChallengeID = 1 << 30

func (node *testNode) sealSample(isExiting bool) {
	node.UpdateSampleRequest(isExiting, node.now)
	node.SealSample(int(min(SampleSize, node.pieceCount)), node.pieceCount)
	node.UpdateSampleRequest(isExiting, node.now)
}

func (node *testNode) readBatch(batchIndex int) (batch []Challenge, err error) {
	for index := batchIndex * SampleBatchSize; index < node.Sample.Size && len(batch) < SampleBatchSize; index++ {
		id := firstSampleID + ChallengeID(index)
		batch = append(batch, Challenge{ID: id, Generation: uint32(id)})
	}
	return batch, nil
}

// answerSample runs a disclosed sample until it is accepted or rejected.
func (node *testNode) answerSample(getOutcome func(Challenge) Outcome) {
	repetitionCount := node.Sample.RepetitionCount
	for node.isProvingSample() && node.Sample.RepetitionCount == repetitionCount {
		for _, challenge := range node.ListVerdictChallenges() {
			node.RecordRepeat(policy, challenge.ID, node.newAttempt(getOutcome(challenge)))
		}
		if len(node.ListVerdictChallenges()) > 0 {
			node.now = node.now.Add(policy.RetryInterval)
		}
		if err := node.AdvanceVerdict(policy, node.now, node.readBatch); err != nil {
			panic(err)
		}
	}
}

func (node *testNode) finishSuspension(getOutcome func(Challenge) Outcome) {
	node.now = node.now.Add(policy.DisqualifyDelay)
	node.DiscloseSample(policy, false, node.now)
	node.answerSample(getOutcome)
}

// finishExit reports whether the node passes its sample at the first attempt.
func (node *testNode) finishExit(getOutcome func(Challenge) Outcome) bool {
	node.DiscloseSample(policy, true, node.now)
	node.answerSample(getOutcome)
	return node.Status == StatusGood && node.Sample.Stage == SampleExitPassed
}

// failChallenges fails the challenges up to lastFailedID, and the last unprovenCount of a full sample.
func failChallenges(lastFailedID ChallengeID, unprovenCount int) func(Challenge) Outcome {
	return func(challenge Challenge) Outcome {
		if challenge.ID <= lastFailedID || challenge.ID >= firstSampleID+ChallengeID(SampleSize-unprovenCount) {
			return OutcomeNotFound
		}
		return OutcomePassed
	}
}

func (node *testNode) recordDirectedFailures(count int) {
	for range count {
		node.lastID++
		challenge := Challenge{ID: node.lastID, Generation: uint32(node.lastID), Directed: true}
		node.RecordFirstAttempt(policy, challenge, node.newAttempt(OutcomeInvalidProof))
	}
}

// The node fails, delays and withdraws other challenges as it likes, and delays those of the sample.
func TestOnlyTheSampleDecidesTheVerdictOfALargeNode(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		node := &testNode{pieceCount: 360_000}
		node.recordOutcomes(rapid.SampledFrom([]Outcome{OutcomeNotFound, OutcomeWithheld}).Draw(t, "cause"), 11)
		node.sealSample(false)
		node.now++
		node.recordOutcomes(OutcomeNotFound, rapid.IntRange(0, 100).Draw(t, "randomFailureCount"))
		node.recordDirectedFailures(rapid.IntRange(0, 100).Draw(t, "directedFailureCount"))
		for _, challenge := range node.ListWithdrawableFailures(policy, node.now) {
			if rapid.Bool().Draw(t, "isWithdrawn") {
				node.RecordRepeat(policy, challenge.ID, node.newAttempt(OutcomePassed))
			}
		}
		lostOutcomes := rapid.MapOfN(rapid.IntRange(0, SampleSize-1),
			rapid.SampledFrom([]Outcome{OutcomeNotFound, OutcomeUnanswered}), 3, 12).Draw(t, "lostOutcomes")
		wasDelayed := map[ChallengeID]bool{}
		node.finishSuspension(func(challenge Challenge) Outcome {
			if outcome, isLost := lostOutcomes[int(challenge.ID)-int(firstSampleID)]; isLost {
				return outcome
			}
			if !wasDelayed[challenge.ID] {
				wasDelayed[challenge.ID] = true
				return OutcomeUnanswered
			}
			return OutcomePassed
		})
		expected := StatusGood
		if len(lostOutcomes) > defaultMaxUnprovenCount {
			expected = StatusDisqualified
		}
		if node.Status != expected || len(node.Failures) > MaxFailures {
			t.Fatalf("status is %d (%s) with %d failures, expected %d",
				node.Status, node.StatusReason, len(node.Failures), expected)
		}
	})
}

func TestSampleOfASuspensionIsNotDisclosedBeforeTheDelay(t *testing.T) {
	node := &testNode{pieceCount: 360_000}
	node.recordOutcomes(OutcomeNotFound, 11)
	node.sealSample(false)
	node.DiscloseSample(policy, false, node.now.Add(policy.DisqualifyDelay-1))
	if node.Sample.Stage != SampleSealed {
		t.Fatalf("stage is %d, expected %d", node.Sample.Stage, SampleSealed)
	}
}

func TestSuspendedNodeWithoutPiecesMustProveMostFailures(t *testing.T) {
	for lastFailedID, expected := range map[ChallengeID]Status{
		11: StatusDisqualified, 6: StatusDisqualified, 5: StatusGood, 0: StatusGood,
	} {
		node := &testNode{pieceCount: 1_000_000}
		node.recordOutcomes(OutcomeNotFound, 11)
		node.pieceCount = 0
		node.sealSample(false)
		node.finishSuspension(failChallenges(lastFailedID, 0))
		if node.Status != expected {
			t.Errorf("status is %d with %d of 11 failures unproven, expected %d", node.Status, lastFailedID, expected)
		}
	}
}

// The node withdraws 8 of 11 timeouts, and goes offline. 2 of its 800 pieces are corrupt.
func TestWithdrawalsDoNotTightenTheVerdict(t *testing.T) {
	node := &testNode{pieceCount: 800}
	node.recordOutcomes(OutcomeDeadlineExceeded, 11)
	node.sealSample(false)
	for _, challenge := range node.ListWithdrawableFailures(policy, node.now)[3:] {
		node.RecordRepeat(policy, challenge.ID, node.newAttempt(OutcomePassed))
	}
	node.finishSuspension(failChallenges(2, 0))
	if node.Status != StatusGood {
		t.Fatalf("status is %d (%s), expected %d", node.Status, node.StatusReason, StatusGood)
	}
}

func TestEarlyDisclosureIsIndependentOfAnswerOrder(t *testing.T) {
	const timeoutCount = 11
	for selectedIndex := range timeoutCount {
		for _, provesMost := range []bool{true, false} {
			node := &testNode{pieceCount: 400}
			node.recordOutcomes(OutcomeDeadlineExceeded, timeoutCount)
			node.sealSample(false)
			for index, challenge := range node.ListWithdrawableFailures(policy, node.now) {
				outcome := OutcomePassed
				if (index == selectedIndex) == provesMost {
					outcome = OutcomeInvalidProof
				}
				node.RecordRepeat(policy, challenge.ID, node.newAttempt(outcome))
			}
			if isDue := node.IsSampleDue(policy, node.now); isDue != provesMost {
				t.Errorf("IsSampleDue is %t if only answer %d differs, expected %t", isDue, selectedIndex, provesMost)
			}
		}
	}
}

// The exit removes the pieces at a constant rate, and the corrupt ones, which are 0.15%, last.
func TestSlowExitWithCorruptLastPiecesEnds(t *testing.T) {
	const initialCount, corruptCount, exitDuration = 360_000, 540, 24 * time.Hour
	random := rand.New(rand.NewPCG(1, 1))
	node := &testNode{pieceCount: initialCount}
	node.sealSample(true)
	for node.now.Sub(0) < exitDuration && node.IsAudited(policy.FeatureVersion) {
		node.pieceCount = initialCount - int64(node.now.Sub(0)/(exitDuration/initialCount))
		outcome := OutcomePassed
		if random.Int64N(node.pieceCount) < corruptCount {
			outcome = OutcomeInvalidProof
		}
		node.recordOutcomes(outcome, 1)
		node.now = node.now.Add(policy.EscalatedInterval)
	}
	if !node.finishExit(failChallenges(node.lastID, 2)) {
		t.Fatalf("the exit is blocked: %s", node.StatusReason)
	}
}

func TestFailuresOfAnExitAreComparedWithItsInitialPieceCount(t *testing.T) {
	for _, test := range []struct {
		initialCount               int64
		failedCount, unprovenCount int
		expectsExit                bool
	}{
		{31, 3, 0, true}, {30, 3, 0, false}, {1201, 6, 0, true}, {1200, 6, 0, false},
		{4000, 6, 2, true}, {360_000, 11, 0, true},
		// The node lacks 10%, of which only 16 pieces were challenged during the exit.
		{4000, 16, 102, false}, {360_000, 16, 102, false},
	} {
		node := &testNode{pieceCount: test.initialCount}
		node.sealSample(true)
		node.now++
		node.pieceCount = 20
		node.recordDirectedFailures(test.failedCount)
		if hasExited := node.finishExit(failChallenges(node.lastID, test.unprovenCount)); hasExited != test.expectsExit {
			t.Errorf("exited is %t (%s), expected %+v", hasExited, node.StatusReason, test)
		}
	}
}

func TestLateSampleDisqualifiesNoNode(t *testing.T) {
	for exitPieceCount, expected := range map[int64]Status{2000: StatusGood, 0: StatusSuspendedByOperator} {
		node := &testNode{Record: Record{ExitPieceCount: exitPieceCount}, pieceCount: 691}
		node.RequestLateSample(true, node.now)
		node.sealSample(true)
		node.recordDirectedFailures(6)
		node.finishExit(failChallenges(node.lastID, 0))
		node.finishSuspension(failChallenges(node.lastID, 0))
		if node.Status != expected {
			t.Errorf("status is %d with ExitPieceCount %d, expected %d", node.Status, exitPieceCount, expected)
		}
		node.Reinstate(policy, node.now, "test")
		if node.Sample.Stage != SampleExitPassed {
			t.Errorf("stage is %d after Reinstate, expected %d", node.Sample.Stage, SampleExitPassed)
		}
	}
}

func TestStallingEveryBatchPostponesTheVerdictOnce(t *testing.T) {
	node := &testNode{pieceCount: 360_000}
	node.recordOutcomes(OutcomeNotFound, 11)
	node.sealSample(false)
	dueAt := node.now.Add(policy.DisqualifyDelay)
	delays := map[ChallengeID]time.Duration{}
	node.finishSuspension(func(challenge Challenge) Outcome {
		delays[challenge.ID] += policy.RetryInterval
		if delays[challenge.ID] < policy.Overdue/2 {
			return OutcomeUnanswered
		}
		return OutcomePassed
	})
	elapsed := node.now.Sub(dueAt)
	if node.Status != StatusDisqualified || elapsed < policy.Overdue || elapsed > 2*policy.Overdue {
		t.Fatalf("status is %d after %s, expected %d after 1 to 2 times %s",
			node.Status, elapsed, StatusDisqualified, policy.Overdue)
	}
}

func TestShortHangAfterAHungSectorDoesNotDisqualify(t *testing.T) {
	for _, hungID := range []ChallengeID{1, firstSampleID + 3} {
		node := &testNode{pieceCount: 360_000}
		node.recordOutcomes(OutcomeNotFound, 11)
		node.sealSample(false)
		var hangEndsAt clustertime.Time
		node.finishSuspension(func(challenge Challenge) Outcome {
			if hangEndsAt == 0 && challenge.ID == firstSampleID+5*SampleBatchSize {
				hangEndsAt = node.now.Add(policy.Overdue / 2)
			}
			if challenge.ID == hungID || node.now < hangEndsAt {
				return OutcomeUnanswered
			}
			return OutcomePassed
		})
		if node.Status != StatusGood || hangEndsAt == 0 {
			t.Errorf("status is %d (%s) with the hung challenge %d, expected %d", node.Status, node.StatusReason, hungID, StatusGood)
		}
	}
}

func TestStallingOneChallengeOfEachBatchPostponesTheVerdictByABoundedTime(t *testing.T) {
	node := &testNode{pieceCount: 360_000}
	node.recordOutcomes(OutcomeNotFound, 11)
	node.sealSample(false)
	dueAt := node.now.Add(policy.DisqualifyDelay)
	node.finishSuspension(func(challenge Challenge) Outcome {
		if challenge.ID >= firstSampleID && (challenge.ID-firstSampleID)%SampleBatchSize == 0 {
			return OutcomeUnanswered
		}
		return OutcomePassed
	})
	if elapsed := node.now.Sub(dueAt); node.Status != StatusDisqualified || elapsed > 90*time.Minute {
		t.Errorf("status is %d after %s, expected %d within 90 minutes", node.Status, elapsed, StatusDisqualified)
	}
}

func TestOfflinePeriodsNeitherExpireNorResetTheVerdictTimeout(t *testing.T) {
	node := &testNode{pieceCount: 360_000}
	node.recordOutcomes(OutcomeNotFound, 11)
	node.sealSample(false)
	node.now = node.now.Add(policy.DisqualifyDelay)
	node.DiscloseSample(policy, false, node.now)
	maxReturnCount := int(policy.Overdue/policy.RetryInterval) + 2*recheckAttemptLimit
	returnCount := 0
	for ; node.Status == StatusSuspended && returnCount < maxReturnCount; returnCount++ {
		node.now = node.now.Add(time.Hour)
		for _, isOnline := range []bool{false, true} {
			attempt := node.newAttempt(OutcomeUnanswered)
			attempt.NodeOnline = isOnline
			for _, challenge := range node.ListVerdictChallenges() {
				node.RecordRepeat(policy, challenge.ID, attempt)
			}
		}
		if returnCount == 1 && node.Sample.UnansweredDuration >= policy.Overdue {
			t.Fatalf("UnansweredDuration is %s after an hour offline, expected less than %s",
				node.Sample.UnansweredDuration, policy.Overdue)
		}
		if err := node.AdvanceVerdict(policy, node.now, node.readBatch); err != nil {
			t.Fatal(err)
		}
	}
	if node.Status != StatusDisqualified {
		t.Fatalf("status is %d after %d returns, expected %d", node.Status, returnCount, StatusDisqualified)
	}
}

package reputation

import (
	"errors"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

const timeoutCount = 11

// answerTimeouts suspends the node by timeoutCount timeouts, and then answers each with the outcome for its index.
func (node *testNode) answerTimeouts(getOutcome func(index int) Outcome) {
	node.recordOutcomes(OutcomeDeadlineExceeded, timeoutCount)
	for index, challenge := range node.ListWithdrawableFailures(policy, node.now) {
		node.RecordRepeat(policy, challenge.ID, node.newAttempt(getOutcome(index)))
	}
}

func selectOutcome(selectedIndex int, selected, other Outcome) func(int) Outcome {
	return func(index int) Outcome {
		if index == selectedIndex {
			return selected
		}
		return other
	}
}

func TestWithdrawalVerdictIsIndependentOfAnswerOrder(t *testing.T) {
	for index := range timeoutCount {
		node := &testNode{pieceCount: 400}
		node.answerTimeouts(selectOutcome(index, OutcomeInvalidProof, OutcomePassed))
		if node.IsSuspended() {
			t.Errorf("the node is suspended although only answer %d failed", index)
		}
		node = &testNode{pieceCount: 400}
		node.answerTimeouts(selectOutcome(index, OutcomePassed, OutcomeInvalidProof))
		if !node.IsSuspended() {
			t.Errorf("the node is reinstated although only answer %d passed", index)
		}
	}
}

func TestFailedAnswerDoesNotEndASuspensionWithoutAWithdrawal(t *testing.T) {
	node := &testNode{pieceCount: 400}
	node.answerTimeouts(func(int) Outcome { return OutcomePassed })
	node.recordOutcomes(OutcomeNotFound, 2)
	last := node.recordOutcomes(OutcomeWithheld, 1)
	node.JudgeExit(node.now)
	node.RecordRepeat(policy, last.ID, node.newAttempt(OutcomeNotFound))
	if !node.IsSuspended() {
		t.Fatal("the withdrawals of an earlier suspension ended the current one")
	}
}

func TestRecheckOfUnansweredTimeoutsAfterWithdrawals(t *testing.T) {
	for expectedStatus, getOutcome := range map[Status]func(int) Outcome{
		StatusGood:         selectOutcome(0, OutcomeUnanswered, OutcomePassed),
		StatusDisqualified: selectOutcome(0, OutcomePassed, OutcomeUnanswered),
	} {
		node := &testNode{pieceCount: 400}
		node.answerTimeouts(getOutcome)
		node.now = node.now.Add(policy.DisqualifyDelay)
		for range recheckAttemptLimit {
			for _, challenge := range node.ListDueRechecks(policy, node.now) {
				node.RecordRepeat(policy, challenge.ID, node.newAttempt(OutcomeUnanswered))
			}
		}
		if node.Status != expectedStatus {
			t.Errorf("status is %d (%s), expected %d", node.Status, node.StatusReason, expectedStatus)
		}
	}
}

func TestRecheckCountsWithdrawnFailuresAsPasses(t *testing.T) {
	const unansweredCount = 3
	node := &testNode{pieceCount: 800}
	node.answerTimeouts(func(index int) Outcome {
		if index < unansweredCount {
			return OutcomeUnanswered
		}
		return OutcomePassed
	})
	node.now = node.now.Add(policy.DisqualifyDelay)
	intact := node.ListDueRechecks(policy, node.now)[0]
	node.RecordRepeat(policy, intact.ID, node.newAttempt(OutcomePassed))
	for range recheckAttemptLimit {
		for _, challenge := range node.ListDueRechecks(policy, node.now) {
			node.RecordRepeat(policy, challenge.ID, node.newAttempt(OutcomeInvalidProof))
		}
	}
	bug := testcheck.KnownBug{Name: "closure-1", Symptom: errors.New("the node is disqualified after 9 of 11 proofs")}
	testcheck.ExpectFailure(t, bug, func() error {
		if node.Status == StatusDisqualified {
			return bug.Symptom
		}
		return nil
	})
}

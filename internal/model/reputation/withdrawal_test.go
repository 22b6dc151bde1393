package reputation

import "testing"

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

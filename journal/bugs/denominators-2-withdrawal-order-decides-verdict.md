# denominators-2: after a hung disk, one corrupt piece disqualifies a node

A model that tested the product found it. The node proved every piece for which it had timed out except the last, 1 of its 400 pieces.

**Cause.** A suspension was reconsidered only if the last late answer passed. Withdrawn failures are deleted, so the recheck saw no pass.

**Fix.** The record notes a withdrawal during the suspension. The last late answer then has the suspension reconsidered, whether it passes
or fails. If it never arrives, a recheck without a pass does so. A cheater could already get that verdict by answering an intact piece last.

**Test.** `TestWithdrawalVerdictIsIndependentOfAnswerOrder`, `TestRecheckOfUnansweredTimeoutsAfterWithdrawals` and
`TestFailedAnswerDoesNotEndASuspensionWithoutAWithdrawal`.

**Cost.** One replicated flag, and feature version 3.

**Replaced.** The [sealed sample](../sealed-sample.md) has replaced this fix and the tests of its mechanism.
`TestEarlyDisclosureIsIndependentOfAnswerOrder` has the scenario.

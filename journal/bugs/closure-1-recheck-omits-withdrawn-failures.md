# closure-1: a recheck does not count the failures that a node has already withdrawn

**Found by** a model that tested the fix of [denominators-2](denominators-2-withdrawal-order-decides-verdict.md). After a hung disk, three nodes proved 8 or 9 of their 11 failed pieces, and were
disqualified. They had gone offline with 3 to 5 unanswered, of which 2 or 3 were corrupt. Two nodes whose remaining pieces all failed were reinstated.

**Cause.** `hasClearedMostFailures` compares only the rechecked failures.

**Open.** There was no time to test a fix. Counting the withdrawals is not enough: by the code, a cheater could then add deliberate timeouts and withdraw them
to reach half. Before the fix of denominators-2, all five nodes were disqualified.

**Test.** `TestRecheckCountsWithdrawnFailuresAsPasses` is expected to fail.

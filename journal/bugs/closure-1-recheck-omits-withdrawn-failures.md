# closure-1: a recheck does not count the failures that a node has already withdrawn

**Found by** a model that tested the fix of [denominators-2](denominators-2-withdrawal-order-decides-verdict.md). After a hung disk, three nodes proved 8 or 9 of their 11 failed pieces, and were
disqualified. They had gone offline with 3 to 5 unanswered, of which 2 or 3 were corrupt. Two nodes whose remaining pieces all failed were reinstated.

**Cause.** The verdict compared only the rechecked failures.

**Fix.** The [sealed sample](../sealed-sample.md) compares the unproven pieces with what the node holds, here 2 of 800. Counting the withdrawals
would not have been enough: a cheater could add deliberate timeouts and withdraw them to reach half.

**Tests.** `TestWithdrawalsDoNotTightenTheVerdict` and `TestOnlyTheSampleDecidesTheVerdictOfALargeNode`.

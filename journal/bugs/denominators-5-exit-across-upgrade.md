# denominators-5: an exit that spans the upgrade to feature version 3 inflates the failed fraction

A model that tested the product found it. 6 of a node's 2,000 pieces were corrupt, and it was disqualified with "6 of 691 pieces failed".

**Cause.** The count of [backlog-3](backlog-3-exit-inflates-failed-fraction.md) is replicated from feature version 3 on, when the exit has
already reduced it. Version 2 has the same bug for every exit.

**Fix.** An exit that started before feature version 4 gets a late [sealed sample](../sealed-sample.md), which disqualifies no node. With a recorded
initial count, this node exits. Without one, it stays suspended until the operator reinstates it.

**Tests.** `TestExitThatSpansTheUpgradeDisqualifiesNoNode` and `TestLateSampleDisqualifiesNoNode`.

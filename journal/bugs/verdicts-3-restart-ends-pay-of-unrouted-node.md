# verdicts-3: one restart ends the pay of an honest node that no worker reaches

A model that tested the fix of [service-3](service-3-empty-node-that-refuses-workers-is-paid.md) found it. After a restart of 25 s, 16 of 21
such nodes were unpaid.

**Causes.** The coordinators asked for each pending share once. If the node was down then, the challenge became overdue, and only an answer to
a worker ended that. Also, three ordinary challenges of a gateway could fail on refused connections within the restart.

**Fix.** While the gateways verify the node, the coordinators ask at each retry until it answers, and its proof clears the overdue flag. So its
pay returns after an outage of any length. After a failed verification every challenge of a gateway is extended, and outlasts a restart.

**Tests.** `TestNodeThatNoWorkerReachesStaysPaidIfARouteCheckMeetsItsRestart`, `TestChallengesAfterAFailedVerificationAreExtended`, and
`TestNodeThatNoWorkerReachesIsUnpaidUntilItProvesItsOverdueShares`, which also covers a node that withholds the shares.
Seven of seven real nodes were paid after their restart.

**Cost.** A cheater that stalls needs over two minutes for its three failures. Clearing the flag needs feature version 3.

**Replaced.** The pay of a node that no worker reaches is now [deferred](../deferred-pay.md), whatever it serves to the gateways. That deletes
this mechanism, its tests and its remaining cases. `TestPayOfANodeThatNoWorkerReachesIsDeferred` has the scenario.

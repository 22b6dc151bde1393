# service-3: a node that refuses the workers and drops its pieces stays paid

A model that tested the product found it. Four nodes that no worker reached lost 200 of 201 objects, and stayed paid while their owner
downloaded the remaining one.

**Causes.** Any large read by a gateway verified such a node, so it got no challenge of a random piece. Once only challenges verified it,
3 of 4 nodes were still paid: its pay ended only after 28 failing intervals, and each served challenge restarted that count. The owner's
object had 7% of the bytes.

**Fix.** The gateways' challenges of such a node have their own cumulative sum, which real reads do not lower. A failure adds 9 and a
served challenge subtracts 1. Above 0 the node is challenged in each interval, and from 27 until 0 it is unpaid. A mass failure resets the sum.
With default timers, 1 of 4 real nodes was still paid 5 minutes after the loss, so spare budget shortens the pause between challenges to a minute.

**The honest side.** The tests found two ways in which such a node lost its pay until a worker reached it. Its pending challenges became
overdue while it was briefly unpaid, and they aged at each failover until the new leader had asked the node. The coordinators therefore ask every
unserving node early, and a paid one's challenges do not age while they wait for that.

**Tests.** `TestNodeThatNoWorkerReachesIsUnpaidWhileItFailsTheGatewaysChallenges`, `TestNodeThatNoWorkerReachesStaysPaidAcrossFailovers` and
`TestOnlyAPieceChallengeVerifiesANodeThatNoWorkerReaches`.

**Cost.** A node that no worker reaches gets a challenge every 1 to 5 minutes, and 9 more after each failure.

**Limit.** As in the service score, a failure rate below 10% is tolerated. The node's pieces are unhealthy and repaired in any case.

**Replaced.** The pay of a node that no worker reaches is now [deferred](../deferred-pay.md), whatever it serves to the gateways. That deletes
this mechanism, its tests and its remaining cases. `TestPayOfANodeThatNoWorkerReachesIsDeferred` has the scenario.

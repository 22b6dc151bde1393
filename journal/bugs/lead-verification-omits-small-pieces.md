# lead: a node that refuses the workers drops its small pieces and stays paid

A model that tested the product suspected it, and another showed it in a test with 36 pieces of 4 KiB and 4 of 2 MiB.

**Causes.** The gateways' challenges, which decide the pay of [such a node](service-3-empty-node-that-refuses-workers-is-paid.md), were drawn only
by bytes. Their sum was not in the checkpoint either, so each failover restored the pay.

**Fix.** Half of its range challenges are drawn by piece. Each weighting has
[its own sum](rechecks-2-deliberate-failures-conceal-loss-of-large-pieces.md), so the tolerance is 10% by each measure. The checkpoint has both.

**Tests.** `TestNodeThatNoWorkerReachesIsUnpaidWithoutItsSmallPieces` and `TestCheckpointKeepsTheVerification`.

**Cost.** A loss of only large pieces takes up to twice as many challenges until the first failure. The checkpoint needs feature version 3.

**Replaced.** The pay of a node that no worker reaches is now [deferred](../deferred-pay.md), whatever it serves to the gateways. That deletes
this mechanism, its tests and its remaining cases. `TestPayOfANodeThatNoWorkerReachesIsDeferred` has the scenario.

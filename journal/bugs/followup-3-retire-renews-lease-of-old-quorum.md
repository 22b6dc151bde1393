# followup-3: retiring or admitting nodes gave an isolated old quorum a lease

**Found by** a model that tested the product. After `node retire` of all nodes, the old quorum acknowledged a PUT and a DELETE that were lost.
Nodes that joined it had the same effect ([history-5](history-5-known-old-quorum-acknowledges-lost-writes.md)).

**Cause.** The lease counted the present fleet, and changing the fleet needed no lease.

**Fix.** The nodes that count are [a replicated record](../two-histories.md#the-fleet-of-the-lease), which changes only under its own lease.

**Tests.** `TestRetirementAndJoinsRestoreNoLeaseUntilTheOperatorRecounts` and `TestOldCoordinatorThatNewNodesJoinAfterTheUnlockAcknowledgesNoWrite` fail without the fix.

**Cost.** After the permanent loss of three quarters of a fleet, or half of a small one, a refill needs `admin access recount-fleet`.

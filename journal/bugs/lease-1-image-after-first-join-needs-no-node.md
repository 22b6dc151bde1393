# A disk image from just after the first join needed no node for its lease

**Found by** `TestDiskImageOfTheOnlyCoordinatorAcknowledgesNoWriteAfterAGrowth`, which failed once after the fix of
[followup-3](followup-3-retire-renews-lease-of-old-quorum.md). The discarded image acknowledged a write.

**Cause.** The first join recorded a fleet without nodes, which always has the lease. The leader counted the node only at its next evaluation, and the image was older.

**Fix.** The first join records its node.

**Test.** `TestFirstNodeCountsTowardTheLeaseFromItsJoin`.

# movers-1: the restored lease of a vetted move blocked urgent repair

**Found by** a model that tested the fix of [rebalance-1](rebalance-1-vetted-move-blocks-urgent-repair.md). In that scenario, a pause of the worker for 7 s lost 42 and 36 of 500 objects.
A failover of a shard lost 1 and 0.

**Cause.** A shard restored an unknown lease of background work at the current rank of each segment, which nothing superseded if it was already urgent.

**Fix.** A lease that may contain vetted or region moves is restored only for the segments that need no repair. Both scenarios then lost no object, in one run each.

**Test.** `TestRestoredLeaseOfAVettedMoveOmitsAnInjuredSegment` fails without the fix.

**Cost.** Repairs that share such a lease start again after a failover.

# rebalance-1: a vetted move from a slow node blocked urgent repair

**Found by** a model that tested the fix of [placement-5](placement-5-outage-replaces-vetted-pieces.md), which caused it. Four of seven regions failed during such moves, and then 12 more nodes. 29 and 30 of 500 objects were lost.

**Cause.** A shard revoked only the leases of exits and salvage attempts when their segments were injured. Vetted and region moves had the rank of a background repair, and workers reported them as repairs.

**Fix.** They have the last background rank, which every lower one supersedes, and are reported as moves.

**Tests.** `TestRepairSupersedesARegionMove` and `TestRegionMoveReplacesFailedTargetsOutsideTheRegion` fail without the fix. The original scenario loses no object.

**Second fix.** A model that read the first found three gaps. After a failover or an expiry, a shard restored the lease of such a move for a segment that had been injured meanwhile.
A move kept the rank of a repair if its queue entry was older than the return of the nodes. And a worker counted revoked moves as failed jobs, which can suspend it just when repair is urgent.
`TestRestoredLeaseOfAVettedMoveOmitsAnInjuredSegment`, `TestVettedMoveLosesALeaseThatWasQueuedAsARepair` and `TestOnlyARevokedRepairCountsAsAFailedJob` fail without it.
On processes, a pause of the worker for 7 s during the original scenario lost 42 of 500 objects before it, and none after it.

**Cost.** A background repair at a health of 79 also loses its lease if that health falls. Repairs that share a lease with such moves start again after a failover.

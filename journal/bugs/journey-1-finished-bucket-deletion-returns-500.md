# journey-1: a bucket deletion that took effect returned 500 after a shard failover

**Found by** a model that recorded requests under faults.

**Cause.** Several requests and the resume loop can drive one deletion. After one had finished it, a shard's new leader wrote the removal seal and
refused the delayed purge of another, which returned that refusal.

**Fix.** After a failed shard call, a driver reads the bucket's record again and continues from there if it has advanced. Otherwise it reports such
a refusal as unavailability, which is retried. There is no cost.

**Test.** `TestDeletionThatAnotherDriverHasFinishedSucceeds`.

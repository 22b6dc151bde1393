# reconciliation-1: a shard leader whose control replica was deleted could remove existing buckets

**Found by** a model that read the code. It was reproduced in a unit test, not on separate processes.

**Cause.** A shard's leader catches up with the control group, and then removes the objects of every bucket that its control state lacks. A
leaving coordinator deletes its control replica while it may still lead shards, which empties that state. If that happened during a pass, every
remaining bucket seemed deleted.

**Fix.** The pass plans all corrections first, and proposes them only if the state has not been loaded again since before it caught up.

The same reading suspected that the seals of deleted buckets are never removed. They are, after four times `upload.commit_timeout` and a minute:
see `removeBucket` and `TestSealsOfDeletedBucketsExpire`.

**Cost.** None.

**Test.** `TestDeletionOfTheControlReplicaRemovesNoBucket`.

# history-7: an override loses acknowledged writes

**Found by** a model that tested the product. One coordinator was down during a delete and a put, and then continued alone. Both were lost.
That is inherent, and [the manual](../../docs/coordinators.md#recovery-override) states it.

**Why no fix is possible.** The writes are on no remaining disk. Nodes hold pieces but neither names nor keys, and know nothing of a delete.
Waiting for every replica before an acknowledgement would stop writes at each single failure, and would still lose them with an old disk.
So the command requires `--accept-data-loss`, and keeps the best log among the remaining replicas.

**Sibling,** found by reading and shown in a unit test. If the control group loses a bucket's creation, intact shards remove its objects as they do those of a deleted bucket.
No remaining disk has the bucket's name, so no customer's request could reach them. Listing them under a substitute name was not tried. A restore returns them, since garbage collection is paused.
`TestShardKeepsTheRowsOfABucketWhoseCreationAnOverrideHasLost` is an expected failure.

**Test.** `TestOverrideKeepsOrNamesAWriteThatAFullBackupHas` is an expected failure. The lab scenario `quorum-override` continues from such a loss.

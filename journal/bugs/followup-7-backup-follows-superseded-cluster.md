# followup-7: a restarted backup followed the superseded cluster

**Found by** a model testing the product.

**Effect.** The next restore undid every write since the first one.

**Cause.** A checkpoint had no incarnation, so a restart forgot it, and any other cluster ID counted as a restore.

**Fix.** Checkpoints store the incarnation, which orders them first. The backup refuses coordinators below the highest in its archive, and a restore does not fall back to a superseded history.

**Test.** `TestSupersededHistoryIsRestoredOnlyByItsExactTime` and `TestContinuousBackupOutlastsFaults/SupersededCluster`.

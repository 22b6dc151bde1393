# followup-22: a slow clock on the backup's host expired keys at the restore

**Found by** a model testing the product.

**Effect.** A key with a lifetime of a day was refused after a restore from a point that was dated two days early.

**Cause.** A restore advances control time by the point's age.

**Fix.** That of [archive-4](archive-4-fast-backup-clock-blocks-restore.md).

**Test.** `TestContinuousBackupOutlastsFaults/CoordinatorsClock`.

# archive-4: a fast clock on the backup's host blocked the restore

**Found by** a model testing the product.

**Effect.** A machine with a correct clock refused the newest point as being in the future.

**Cause.** The backup's host dated points and full backups.

**Fix.** Both have the time of the majority of the coordinators. A point that v0.4.0 has dated in the future is still refused, because its age is unknown.

**Test.** `TestContinuousBackupOutlastsFaults/CoordinatorsClock`.

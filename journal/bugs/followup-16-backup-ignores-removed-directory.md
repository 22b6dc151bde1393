# followup-16: the backup never recreated its directory or its lock

**Found by** a model testing the product.

**Effect.** Two backups wrote to an emptied directory, and a removed one stopped all points.

**Cause.** Both were created once.

**Fix.** Each checkpoint verifies the lock, and a new session takes it again, or exits if another backup has it.

**Test.** `TestContinuousBackupOutlastsFaults/RemovedDirectory`.

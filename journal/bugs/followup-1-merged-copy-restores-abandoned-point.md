# followup-1: a merged copy of the archive restored an abandoned point

**Found by** a model testing the product.

**Effect.** After the backup's host was reverted, a copy without deletions restored a point from before the revert, without a warning.

**Cause.** Offsets ordered the points, and the abandoned continuation was longer. Overlapping files counted as damage.

**Fix.** Log positions order the points, and each continuation is its own stream. See [the order of restore points](../continuous-backup.md#the-order-of-restore-points).

**Test.** `TestMergedCopyRestoresTheLaterContinuation` and `TestRestoreListAndPruneAgreeOnTheNewestPointOfTheNewestHistory`.

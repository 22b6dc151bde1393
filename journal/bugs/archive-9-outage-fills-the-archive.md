# archive-9: an outage filled the archive's disk, and the backup never resumed

**Found by** a model testing the product.

**Effect.** It had 100 MB for 0.2 MB of metadata, with `--max-size 40MB`.

**Cause.** Files were removed only before a later restore point.

**Fix.** Pruning removes whatever no point needs. At the limit or on a full disk, the backup drops what follows the last point, and waits for a consistent cut. [The first attempt failed.](../continuous-backup.md#the-bound-on-the-size)

**Test.** `TestContinuousBackupOutlastsFaults/UnreachableLeader` and `TestRemovedTailLeavesTheLastRestorePoint`.

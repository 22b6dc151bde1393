# polls-1: a partial point did not show how old its lagging shards were

**Found by** a model testing [partial points](K5-leaderless-shard-stops-restore-points.md). After a stop of the backup, the restore said that only the last seconds were at risk, and lost 21 of 100 objects that had been renamed a minute earlier.

**Cause.** A lagging shard can have any age, and only the point's time was shown and checked.

**Fix.** A checkpoint has the wall time of its oldest group. The restore and `--list` print it, and the check against `gc.trash_retention` uses it.

**Tests.** `TestPartialPointIsNamedAndRestoredOnlyOnRequest` and `TestContinuousBackupOutlastsFaults/LeaderlessShard`.

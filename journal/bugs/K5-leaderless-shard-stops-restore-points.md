# K5: one shard without a leader stopped all restore points

**Found by** a model that read the design. A restore then lost the writes of every shard since the start of that outage.

**Cause.** A point needs a mark of each group.

**No exact point exists.** A minority of a shard's replicas cannot tell whether the others have committed an entry, so the archive may lack a write that another shard's write followed.

**Fix.** The backup stores *partial points*, in which the shards without a leader keep their last position. A restore and `--list` name them, and `--accept-partial-point` selects them. On separate processes, with 6 of 16 shards
without a leader for 35 s, it kept all 41 uploads that the others had acknowledged, and all 60 earlier ones.

It is not the default, because it can lose an object that the last whole point has: a rename copies into a lagging shard, and deletes in another.

**Limits.** The control group needs a leader. At `--max-size` or on a full disk, the backup drops the partial points. `TestWholePointIsRecentWhileAShardHasNoLeader` is the expected failure.

**Tests.** `TestPartialPointIsNamedAndRestoredOnlyOnRequest` and `TestContinuousBackupOutlastsFaults/LeaderlessShard`.

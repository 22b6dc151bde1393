# verdicts-2: a shard without a leader is counted from replicas that a crash has reverted

A model that tested [the fix of operations-10](operations-10-leaderless-shard-stops-accounting.md#after-a-change-of-the-control-leader) found it. An account was charged for 5.7 of its 8 MB, all written
in the last minute, for as long as two shards had no leader.

**Cause.** A replica that has crashed has only its flushed state, which is up to a minute old, until a leader tells it which entries are committed.

**Open.** Two changes were rejected by reasoning. Refusing such a replica stops all quotas and backdates every charge, which is the worse bug. Applying its log without a leader would
apply entries that may not be committed. The error is below that of the usual stand-in, the previous interval's report, unless `accounting.interval` is under a minute.
`TestCrashedReplicaOfAShardWithoutALeaderDoesNotLowerThePay` is the expected failure.

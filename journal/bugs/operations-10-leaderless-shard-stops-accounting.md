# operations-10: one shard without a leader suspends all quotas, and backdates charges

A model that tested the product found it. An account exceeded its quota for 95 intervals, and an object that was stored for 31 s was charged for 136 s.

**Cause.** An interval needed the report of every shard, and the next one applied its sample to the whole gap.

**Fix.** A shard without a leader does not change, so the control leader uses that shard's report from the previous interval. `ledger close` still needs every shard.

**Test.** `TestIntervalsContinueWhileOneShardHasNoLeader`.

**Cost.** The control leader keeps the reports between intervals: about 16 bytes for each node and 24 for each account, in each shard.

## After a change of the control leader

A control leader that was elected after the shard's last report had none, and waited as before.

**Fix.** It asks every reachable coordinator to scan its own replica of that shard, and takes the answer with the latest entry. That report then serves for the later intervals.

**Rejected.** Replicating each shard's report would multiply an interval's log entries by the shard count, and omitting the shard would underpay every node. The
difference between the last totals and the other shards' reports would keep charging for what was deleted during the failover.

**Tests.** `TestNewControlLeaderRecordsIntervalsWhileOneShardHasNoLeader` and `TestReplicaWithoutALeaderReportsTheUsageOfItsLastLeader`.

On separate processes, the original script with the control leader among the killed charged 28 s for 30, instead of 135 s, and enforced the quota.

**Cost.** One scan of each remaining replica for each new control leader, on at most a quarter of the cores. If all of them lag, the usage is that of an earlier time.

**Remaining.** Nothing knows the usage of a shard whose replicas are all down. `TestNewControlLeaderRecordsIntervalsWhileOneShardHasNoReplica` is expected to fail.

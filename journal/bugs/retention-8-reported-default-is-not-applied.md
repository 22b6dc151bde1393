# retention-8: GetObjectLockConfiguration reported a default that new versions did not get

A model that tested the product found it. While one shard had no quorum, the removal of a default failed with 503 and took effect, but the default was still reported.
After a failed addition, versions got an irreversible retention that was not reported.

**Cause.** The report changed only once every shard had confirmed.

**First fix.** From feature version 5, the start of a change lowers the report to the weaker mode and the shorter period of the two defaults. A change that sets
a default first checks that every shard answers, and has no effect otherwise. A shard that failed after that check still left more retention than was reported, until it returned.

**Fix.** The bucket records that its lock is pending, and the calls that report the default wait until it is not. Every write carries the configuration of its
coordinator. So the new default is in force without the failed shard once each coordinator has it or refuses all keys, which is the wait of a revocation.

**Rejected.** Reporting the new default at once: a shard that is cut off from the control group applies the old one for up to 35 s. Refusing a removal during
an outage: versions would keep getting a compliance retention that their owner has asked to end. A read of the control group for each write: it slows every write.

**Cost.** Setting a default takes a second round to all shards. If a shard has not confirmed and a coordinator is unreachable, a read of the default waits for
about 40 s after the change. Gateways and clients of v0.4.0, and the Go client's `GetBucket`, give the lowered report for that time.

**Tests.** `TestReportedDefaultRetentionHoldsDuringTheOutageOfAShard`, `TestReportedDefaultRetentionHoldsIfAShardFailsDuringItsChange`,
`TestGetObjectLockWaitsForTheEndOfAChange` and `TestCommonLockPromisesNoMoreThanEitherLock`.

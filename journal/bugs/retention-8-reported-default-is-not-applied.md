# retention-8: GetObjectLockConfiguration reported a default that new versions did not get

A model that tested the product found it. While one shard had no quorum, the removal of a default failed with 503 and took effect, but the default was still reported.
After a failed addition, versions got an irreversible retention that was not reported.

**Cause.** The report changed only once every shard had confirmed.

**Fix.** From feature version 5, the start of a change lowers the report to the weaker mode and the shorter period of the two defaults. A change that sets a default first
checks that every shard answers, and has no effect otherwise. Only a shard that fails between that check and the publication still leaves more protection than is reported.

**Cost.** Setting a default takes a second round to all shards.

**Tests.** `TestReportedDefaultRetentionHoldsDuringTheOutageOfAShard` and `TestCommonLockPromisesNoMoreThanEitherLock`.

`TestReportedDefaultRetentionHoldsIfAShardFailsDuringItsChange` shows the remaining case, and is expected to fail.

# Shards without a write quorum delayed the batch deletions of all others

**Found by** a model that read the code for siblings of [hedges-1](hedges-1-unwritable-shard-fills-commit-window.md). It was shown only in virtual time.

**Cause.** A batch deletion held its part of the coordinator's bulk budget until its proposal ended, which takes 30 s in a shard that has a leader and no write quorum. Four such shards could hold all of it.

**Fix.** A proposal that has taken 1 s although apply keeps up returns that part. It keeps the budget of its own shard.

**Test.** `TestShardWithoutAWriteQuorumReturnsTheBulkBudget`.

**Leads that needed no change.** The reads of such a shard can wait for an entry that a follower has reported. A follower's read may have returned it, so that wait is needed.
Of 990 simultaneous DeleteBucket calls of one account with 128 shards, 49 got `SlowDown` and kept their buckets. Of 400, none failed.

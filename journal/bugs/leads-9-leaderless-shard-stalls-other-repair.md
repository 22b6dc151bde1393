# leads-9: a shard that lost its quorum stalled the urgent repair of other shards

**Found by** a model that tested the product. The other shards' repair took 68 s instead of 7 s.

**Cause.** Small jobs of all shards share one event loop, which waited up to 30 s for each commit.

**Fix.** Commits run beside the loop, in order for each lease. Results wait for the next call while their lease has a commit in progress.

**Test.** `TestShardThatDoesNotCommitDelaysNoOtherShard` fails without the fix. **Cost:** none.

# hedges-1: shards without a write quorum stopped the repair of all others

**Found by** a model that tested the product. With nine coordinators, a zone down and one hung disk, the writable shards needed 62 s for their urgent repairs instead of 5 s.

**Cause.** The other shards kept their leaders. Each of their commits held a part of the process's commit window for 30 s, and was then repeated.

**Fix.** A commit leaves the window after 1 s. Its shard's commits then run one at a time outside the window, until one succeeds within 1 s. So a shard delays the
others once, by at most that time.

**Test.** `TestShardsWithoutAWriteQuorumDelayAnotherOnlyOnce` fails without the fix.

**Follow-up.** A model that read the fix saw that an urgent commit of such a shard waited behind all its others: 20 s behind ten commits of 2 s. Urgent commits now have
their own permit (`TestUrgentCommitOfASlowShardWaitsForNoOtherCommit`). That was shown only in virtual time.

**What remains.** Workers still rebuild the segments of such a shard, once each, and commit them when it returns.

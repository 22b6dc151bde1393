# operator-6: an override with a quorum left the excluded replica diverged

**Found by** a model that tested the product. A quorum of an old disk and a lagging one continued without C. C then never caught up, or rejoined with
entries that the others had discarded, and answered from them.

**Cause.** That override kept the epoch and C's replica ID. Raft never removes a committed entry.

**Fix and cost.** See [operator-5](operator-5-excluded-coordinator-overwrites-override.md). C is now of an earlier history, and is replaced by a snapshot.

**Test.** `TestOverrideWithQuorumDiscardsEntriesOfExcludedMember`, which fails on the previous code. `TestOverrideKeepsReplicasOfSurvivors`
checks that the others copy nothing.

# raft-8: cluster init selected one replica for fewer than three founders

**Found by** a model that tested the product. After a third coordinator was added, one lost disk destroyed 43 of 129 groups.

**Cause.** The default was the largest odd number up to the founder count, and `add` kept it.

**Fix.** The default is 3, or 5 from five founders. `set-replicas` refuses an even count, and 1 without `--allow-single-replica`.

**Test.** `TestDefaultReplicaCountIsThreeOrFive` and `TestUnsafeReplicaCountsAreRefused`.

**Cost.** Two founders both vote, so each needs the other until a third is added. An existing cluster keeps its count.

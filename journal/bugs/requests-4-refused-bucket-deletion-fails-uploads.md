# requests-4: a refused DeleteBucket failed concurrent uploads

A model that tested the product found it. About 10 of 100 failed as unavailable.

**Cause.** The attempt seals the shards without objects, and a seal consumes a commit's ticket.

**Fix.** A commit waits up to 1 s while the deletion of its bucket is undecided. One that overtakes the control entry on its
coordinator can still meet the seal, and fails as unavailable.

**Test.** `TestCommitWaitsForARefusedBucketDeletion`.

**Cost.** One lookup in memory for each commit.

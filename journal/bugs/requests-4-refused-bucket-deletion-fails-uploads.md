# requests-4: a refused DeleteBucket failed concurrent uploads

A model that tested the product found it. About 10 of 100 failed as unavailable.

**Cause.** The attempt seals the shards without objects, and a seal consumes a commit's ticket.

**Fix.** A commit waits up to 1 s while the deletion of its bucket is undecided.

**Open.** A commit that overtakes the control entry on its coordinator, or outlasts that wait, still meets the seal and fails as
unavailable. Keeping its ticket usable is not safe by itself: the client repeats a sealed write with a new ticket, so a delayed
attempt with the old one could apply it twice.

**Test.** `TestCommitWaitsForARefusedBucketDeletion`. Expected failure: `TestCommitSurvivesASealThatItsCoordinatorDoesNotExpect`.

**Cost.** One lookup in memory for each commit.

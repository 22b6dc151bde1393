# sdk-1: a large DeleteMany failed on a slow uplink

A model that tested the product found it. At 2.2 Mbit/s, 28,072 of 50,000 keys failed with `ErrUnavailable`.

**Cause.** The call started 128 batches at once, which shared the link and timed out together.

**Fix.** In a Go client, the batches in progress of one call have at most 256 KiB. The first that fails as unavailable removes that
limit, so that an outage does not fail them one after another. I rejected one limit for the whole client, because a call that waits
for its rate limit would then block those of other credentials.

**Test.** `TestLargeDeletionHasFewBatchesInProgress`, `TestBatchesOfALargeDeletionTimeOutConcurrently`. On separate processes all
50,000 keys were answered in 33 s.

**Cost.** A call deletes at most 256 KiB of keys in two round trips and a commit, and needs one more timeout to fail in an outage.
A program that runs many large calls at once must limit them itself. The handling of an outage caused
[permits-3](permits-3-unavailable-shard-fails-other-deletions.md), whose fix changed it.

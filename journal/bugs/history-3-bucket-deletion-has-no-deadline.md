# history-3: an abandoned DeleteBucket destroyed later uploads

A model that tested the product found it. A deletion that was paused for 10 s purged an acknowledged part.

**Cause.** It had no apply deadline, and the leader finished an interrupted deletion at any later time.

**Fix.** The client obtains a deadline before its commit check, as for every write. From feature version 3 the bucket stores it
with the attempt. A late begin is rejected, and a late commit step undoes the attempt.

**Test.** `TestLateBucketDeletionHasNoEffect`.

**Cost.** One more call. A deletion fails unless all shards seal within 5 s.

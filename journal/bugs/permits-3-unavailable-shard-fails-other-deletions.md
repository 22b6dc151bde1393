# permits-3: an unavailable shard failed DeleteMany for keys of healthy shards

A model that tested the product found it in the fix of sdk-1. With a timeout of 10 s, 208 and 959 of 959 keys of healthy shards
failed. At 2.2 Mbit/s, 185 and 369 of 919 did.

**Cause.** The batches of unavailable shards held the call's 256 KiB for `MetadataTimeout`. Their failure then removed the limit
for all shards, whose batches timed out together.

**Failed attempt.** Leaving the limit after repeated failed attempts covered only killed coordinators. With paused or disconnected
ones, 959 and 934 keys of healthy shards still failed.

**Fix.** Each shard has its own queue of batches, with at most 256 KiB in progress. A batch for which the router reports an outage,
as in [permits-2](permits-2-unavailable-shard-blocks-small-uploads.md), cancels its first call and leaves the limits that the shards share.
It waits for the shard with a call for one key, and then begins again within the limits. A failure fails the shard's remaining batches
without sending them.

**Test.** `TestFailingCoordinatorFailsNoDeletionInAnotherShard`, `TestUnavailableShardsDelayNoDeletionInAnotherShard`. On separate
processes no key of a healthy shard failed with paused, disconnected or killed coordinators, nor with paused ones at 2.2 Mbit/s.

**Cost.** A failover adds two calls to a batch. If a shard is unavailable for `MetadataTimeout`, its remaining keys fail even if it
returns during the call.

**Second fix.** A leader that answered polls but no calls held the limit until its batch timed out. The router now reports it after 2 s, as
permits-2 describes (`TestStalledLeaderDelaysNoDeletionInAnotherShard`).

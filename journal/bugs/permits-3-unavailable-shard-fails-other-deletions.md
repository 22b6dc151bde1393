# permits-3: an unavailable shard failed DeleteMany for keys of healthy shards

A model that tested the product found it in the fix of sdk-1. With a timeout of 10 s, 208 and 959 of 959 keys of healthy shards
failed. At 2.2 Mbit/s, 185 and 369 of 919 did.

**Cause.** The batches of unavailable shards held the call's 256 KiB for `MetadataTimeout`. Their failure then removed the limit
for all shards, whose batches timed out together.

**Fix.** Each shard has its own queue of batches, with at most 256 KiB in progress. A batch for which the router reports an outage
leaves the limit of the call. Its failure fails the shard's remaining batches without sending them, and keeps the limit.

**Test.** `TestUnavailableShardsDelayNoDeletionInAnotherShard`. On separate processes no key of a healthy shard failed on either link.

**Cost.** If a shard is unavailable for `MetadataTimeout`, its remaining keys fail even if it returns during the call.

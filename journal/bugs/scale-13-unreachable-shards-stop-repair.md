# scale-13: shard leaders that the worker could not reach stopped all repair

**Found by** a model that tested the product. 320 of 2,000 reachable urgent segments were repaired, then none, and no alert said why.

**Cause.** The unreachable shards kept the lowest rank in every plan, and each batch waited for them.

**Fix.** After a failed request, the worker's plans skip that shard until it answers a probe. After 15 s an alert names the worker.

**Test.** `TestUnreachableShardDelaysNoOtherAndIsReported` fails without the fix.

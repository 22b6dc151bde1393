# leads-2: two overrides shared an epoch, and shards kept either history

**Found by** a model that tested the product. After overrides on A and then on B, A rejoined, and 8 to 34 of 40 later uploads gave 404.

**Cause.** Both chose epoch 1 and the same replica IDs, so each shard kept whichever history sent its snapshot first.

**Fix and cost.** See [operator-5](operator-5-excluded-coordinator-overwrites-override.md).

**Test.** `TestExcludedMemberYieldsToLaterOverride/without_a_quorum`, which fails on the previous code. It chooses its own epochs, so
`TestLaterIncarnationIsHigherThanOneThatItDoesNotKnow` covers their source.

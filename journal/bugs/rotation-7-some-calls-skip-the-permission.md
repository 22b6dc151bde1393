# rotation-7: some calls succeed without their permission

**Found by** a model that tested the product. ListParts and listings with a limit of 0 need no permission, and setting the `private` ACL needs `read` instead of `write`.

**Cause.** Each checks only the access to the bucket, or reads its target.

**Fix.** ListParts needs `list` or `write`. A limit of 0 lists one entry and drops it. PutObjectAcl is an update without a change, and for PutBucketAcl the
gateway learns with the secret whether the key may configure.

**Siblings.** The Go client's `Update` returned the ETag and the size to a key that may only write, and so did the text of a failed condition. From feature
version 5 the shard stores a result without them, because a repeated commit gets that result without a check of its key.

**Regression (verdicts-3).** A model that tested the fix found that PutObjectAcl raised the update count, so a concurrent copy onto itself got 503. From feature version 5 an
update without a change writes no row (`TestUpdateWithoutAChangeFailsNoCondition`).

**Test.** `TestGateway/*/CallsWithoutEffectNeedPermissions`, `TestKeyThatCannotReadLearnsNothingFromItsWrites`.

**Cost.** PutObjectAcl is a replicated write, and a listing with a limit of 0 asks the shards.

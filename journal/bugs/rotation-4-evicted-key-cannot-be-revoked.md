# A thief could make the cluster forget a stolen key

**Found by** a model that tested the product.

**Symptom.** The thief rotated the key, revoked it with the successor, and created and revoked 40 large keys. A revocation of the stolen key then
returned "not found", and the successor stayed valid.

**Cause.** At the account's limit, `selectEvictedKeys` deleted any invalid record, also the only link to a valid key.

**Fix.** From feature version 5, a record stays while a revocation needs it to reach a valid key. A successor's ID starts with the first 12 characters
of its predecessor's, so a chain of rotations needs no records. [The design](../customer-keys.md#what-a-revocation-reaches) has the options.

**Tests.** `TestRevocationReachesTheSuccessorAfterAnEviction`, `TestSelfRotationsNeverReachTheKeyLimit` and `TestRevocationsMatchTheModel`.

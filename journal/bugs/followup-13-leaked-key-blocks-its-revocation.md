# A leaked key could block its own revocation

**Found by** a model that tested the product.

**Symptom.** While the leaked key sent 800 useless revocations a second, all 10 attempts of its creator to revoke it got `SlowDown`.

**Cause.** All keys that a customer had issued shared one token bucket.

**Fix.** The leader evaluates a revocation before it proposes it. One that will change a key takes its token from a bucket of the target, which only
a revocation of that target can empty. A bucket for each caller was rejected: 1,000 keys would then add 10,000 entries a second to the control log.
Until it is revoked, a leaked key can still use up the account's creations and rotations.

**Test.** `TestGateway/*/LeakedKeyCannotBlockItsRevocation`.

# An expiring key revoked keys that outlive it

**Found by** a model that tested the product.

**Symptom.** An operator-issued key with 5 minutes left revoked a permanent one. A key in its grace revoked its replacement.

**Cause.** The check of a manager's scope omitted the expiry.

**Fix.** From feature version 5, a key manages no key that outlives it. That alone is not enough: a predecessor in its grace expires soon, but its
revocation includes its permanent successor. So a revocation is also refused if any valid key that it reaches outlives the caller.

**Tests.** `TestExpiringKeyRevokesNoKeyThatOutlivesIt` and `TestRevocationsMatchTheModel`.

# A rotation by another key hid a thief's keys from a revocation

**Found by** a model that tested the product.

**Symptom.** A leaked key K created T, and T created X. The owner rotated T and then revoked K. X stayed valid.

**Cause.** One link, the parent, said both who manages a key and whose secret gave access to it. A rotation moves the first, and so lost the second.

**Fix.** From feature version 5, a key stores its issuer, and a revocation follows that link too. Only the revocation of the rotated key itself
skips it, because that ends the grace of a routine rotation. An older key gets its parent as its issuer when it first moves. One that moved
before the upgrade has lost the link.

**Tests.** `TestRevocationReachesTheKeysThatARotationHasMoved` and `TestRevocationsMatchTheModel`.

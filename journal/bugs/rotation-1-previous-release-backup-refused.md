# rotation-1: after a rotation, a backup by v0.3.0 could not be restored

**Found by** a model testing the product.

**Effect.** The restore took it for that of another cluster.

**Cause.** v0.3.0 hashes the certificates of all generations, and the restore only the first.

**Fix.** The restore accepts the digest of each prefix of the generations.

**Test.** `TestBackupByAnEarlierReleaseIsRestoredAfterARotation`.

# procedure-1: a restore that resumed after a rotation wrote diverged replicas

**Found by** a model testing the product.

**Effect.** The control replicas had different generations of the secrets, and no transfer worked.

**Cause.** The digest of an attempt omitted the master keys.

**Fix.** It includes their fingerprints, so the restore refuses the output directory.

**Test.** `TestInterruptedRestoreResumesWithTheMissingCoordinators`.

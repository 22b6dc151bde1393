# leases-5: a rotation kept the deadline of a reverted timeout

A model that tested the fix of [accounts-1](accounts-1-reverted-timeout-breaks-key-rotation.md) found it. A rotation that began
under a timeout of 12 h lasted a day, and blocked another.

**Cause.** The distribution lasted twice the offline timeout.

**Fix.** From feature version 3, its deadline is at most a minute away, and a lower timeout shortens a rotation in progress.

**Test.** `TestLongOfflineTimeoutDoesNotDelayARotation` and `TestLowerOfflineTimeoutShortensARotationInProgress`.

**Cost.** None.

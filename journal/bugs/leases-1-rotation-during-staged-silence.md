# leases-1: a rotation during a staged mass silence stopped all reads

A model that tested the fix of [accounts-1](accounts-1-reverted-timeout-breaks-key-rotation.md) found it. 20 of 42 nodes were
offline but served reads, and the new key became active without them.

**Cause.** The check skipped offline nodes.

**Fix.** A key is not activated while over a third of the nodes are offline. The alert for mass silence was not used, because a
new leader has not probed yet.

**Test.** `TestRotationWaitsWhileManyNodesAreOffline`.

**Cost.** After a real loss of that size, a rotation waits until the nodes are retired.

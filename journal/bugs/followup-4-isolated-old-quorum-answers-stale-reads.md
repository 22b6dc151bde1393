# followup-4: an isolated old quorum answered stale reads and accepted revoked keys

**Found by** a model that tested the product. 45 s after the changes, HEAD found a deleted object, GET missed a new one, and a revoked key listed a bucket.

**Cause.** Only writes needed the fleet lease. The guarantee had an exception for that.

**Fix.** Every customer request needs the lease, also one that would be denied, since its key or bucket may exist in the restored cluster.
Operators' calls and the reads of a trial restore do not.

**Test.** `TestCustomersNeedTheHeartbeatsOfTheFleet` fails without the fix.

**Cost.** See [the journal](../two-histories.md#reads-need-the-lease).

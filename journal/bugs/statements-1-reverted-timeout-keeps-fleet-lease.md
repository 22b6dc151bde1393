# statements-1: a reverted timeout let superseded coordinators acknowledge writes

A model that tested the product found it. `node.offline_timeout` was 12 h for two seconds. After a later restore, an old quorum
without any node acknowledged a deletion and an empty upload, and both were lost.

**Cause.** A coordinator never shortened its fleet lease, while the unlock waits only for the current timeout.

**Fix.** The lease lasts at most the current timeout from the request that obtained it.

**Test.** `TestLowerOfflineTimeoutShortensTheLease`.

**Cost.** One lookup of a setting per write.

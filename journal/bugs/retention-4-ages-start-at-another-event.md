# retention-4, retention-10: a lifecycle age started at another event

A model that tested the product found them. After a copy onto itself, only the wall clock protected an object, so downtime or a wrong clock expired it
early (retention-4). Daily overwrites in a suspended bucket kept a noncurrent version for ever (retention-10).

**Cause.** The elapsed age was derived from the ticket of the first upload, and the noncurrent age from the next newer version that still existed.

**Fix.** From feature version 5 a row stores the shard time of its commit or update, unless its ID gives that within a second, and both clocks at the
moment when it became noncurrent. Becoming the latest version again clears those. Older rows keep the derivation.

**Cost.** 20 bytes in each noncurrent version, and 10 in an object whose commit came a second or more after its ticket.

**Test.** `TestAgeStartsAtTheCommitAndAtAnUpdateByBothClocks`, `TestNoncurrentAgeOutlastsTheSuccessor`, `TestNoncurrentAgeRestartsAfterAVersionWasTheLatestAgain`.

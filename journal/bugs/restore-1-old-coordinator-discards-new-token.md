# restore-1: one reply of an old coordinator made a node ignore its new token

**Found by** a model that tested the fix of [operator-1](operator-1-trial-restore-stops-live-cluster.md), which caused it. After a restore at new
addresses, nodes got a new token while an old coordinator still ran. They never tried the new addresses, and no object was readable.

**Cause.** Any member list replaced the token's addresses, also that of a cluster which had not issued it.

**Fix.** Only a list that shares an address with the token replaces them.

**Cost.** An upgraded node whose token names no present member keeps trying those addresses when no member answers, as before its upgrade.

**Test.** `TestReplyOfAnOldCoordinatorDoesNotReplaceANewToken`.

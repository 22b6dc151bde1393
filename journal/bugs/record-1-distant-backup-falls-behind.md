# record-1: a distant backup fell over 10 s behind during a rolling restart

**Found by** a model that checked a record of requests, with 500 requests a second and a round trip of 1 s for each packet. A restore lost 13 to 15 s in 3 of 3 runs.

**Cause.** A page of changes from a restarted leader needs the slow start of a new connection. Its timeout of 2 s discarded it, and each failed round left more to fetch.

**Partial fix.** The call continues for up to 16 s while the backup's poll finds that coordinator reachable and leading. A timeout that follows the round trip was rejected, because each frozen coordinator would cost all of it.
Three runs then lost 1.3, 4.3 and 14.9 s, on a host of 32 cores with a load of 85 to 130.

**What remains.** In the third run the round was still fetching from one coordinator after 13 s. Asking another replica meanwhile was not tried.
`TestChangesComeFromAnotherReplicaWhileTheLeadersConnectionIsSlow` is an expected failure.

**Cost.** A coordinator that freezes during a call delays the round until the poll has failed too.

**Test.** `TestChangesOfASlowCoordinatorAreAwaitedOnlyWhileItLeads`.

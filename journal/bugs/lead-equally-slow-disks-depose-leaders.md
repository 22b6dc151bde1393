# lead: equal syncs of over 2 s cost groups their leaders

**Found by** a model that tested the fix of [backup-1](backup-1-slow-commits-block-backup.md).

**Cause.** A leader became passive when a write was 4 s old and a quorum had it. A write waits for the sync in progress and then for its own, so equal
disks met that rule whenever the followers' syncs ended first. Elections need several syncs, and reads failed meanwhile.

**Fix.** The write must also have taken three times as long as on the quorum. A hung disk beside healthy ones meets that as before.

**On separate processes,** with each sync of 3 coordinators delayed by about 2.2 s for 70 s, in one run each: leaders stepped down 11 times and
36 of 2,419 requests failed before, and none of 2,963 after.

**Limit.** An election at such delays is still slow, and fitness starts some if the disks do not slow down together. In the simulation, with 3 of 5
disks at 2.2 s, groups had no leader for 8 to 14% of two minutes, and at 3 s for 58 to 68%. Reads and writes are then refused, and nothing is lost.

**Failed attempt.** Election timeouts that grow to 25 s instead of 6 s helped 3 replicas at delays of 3 and 4.5 s, but not those 5.

**Test.** `TestLeadersKeepLeadingWhileEveryDiskIsEquallySlow`. `TestGroupsKeepLeadersWhileMostDisksAreSlow` shows the limit, and is expected to fail.

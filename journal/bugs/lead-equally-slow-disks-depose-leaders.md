# lead: equal syncs of over 2 s cost groups their leaders

**Found by** a model that tested the fix of [backup-1](backup-1-slow-commits-block-backup.md).

**Cause.** A leader became passive when a write was 4 s old and a quorum had it. A write waits for the sync in progress and then for its own, so equal
disks met that rule whenever the followers' syncs ended first. Elections need several syncs, and reads failed meanwhile.

**Fix.** The write must also have taken three times as long as on the quorum. A hung disk beside healthy ones meets that as before.

**On separate processes,** with each sync of 3 coordinators delayed by about 2.2 s for 70 s, in one run each: leaders stepped down 11 times and
36 of 2,419 requests failed before, and none of 2,963 after.

**When only most disks were slow** (K29), groups still had no leader for 50 to 57 s of the first minute, in the simulation with 3 of 5 disks at 3 s. Needless transfers
began the elections: for balance, for a `control_lag` that the slow commits caused, and for a write that another slow disk had finished first. And a candidate with a fast
disk timed out before the votes arrived. All four now use the median sync latency of the voters, from gossip. No group lost its leader in 96 simulated minutes, with syncs of
1.5 to 4.5 s. On five processes with three disks at 2.5 s, in one run each, 16 leaderships ended and 288 of 2,176 lookups took over 3 s before, and none after.

**Failed attempt.** Election timeouts that grow to 25 s instead of 6 s helped 3 replicas at delays of 3 and 4.5 s, but not 5.

**Limit.** An election after a real failure still takes up to six syncs, and more after a split vote.

**Tests.** `TestLeadersKeepLeadingWhileEveryDiskIsEquallySlow`, `TestGroupsKeepLeadersWhileMostDisksAreSlow` and `TestCandidateWithAFastDiskWaitsForTheVotesOfSlowOnes`.

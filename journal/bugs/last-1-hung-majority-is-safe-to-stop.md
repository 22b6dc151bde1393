# last-1: `safe-to-stop` and `wait` succeed while most disks hang

**Found by** a model that tested the product. The syncs of two of three coordinators hung, every write timed out, and both commands exited with 0.

**Cause.** A voter lags if it lacks a committed entry. Without a quorum nothing commits, and hung followers still answer heartbeats.

**Failed attempt.** `isWorking` excluded a voter whose disk operation was 16 s old. That corrected `ListCurrentVoters` in the simulation, but not the commands on separate processes:
`listActiveVoters` reads `GroupStatus.IsActiveVoter` and `LaggingMembers` instead.

**Fix.** Every user of "working voter" derives from the leader's list of lagging members, so that list changed (`getRequiredIndex`). If an entry has awaited a quorum for 1 to 2 s,
and nothing was committed meanwhile, the members that lack it lag. The leader measures that itself, within the 4 s for which `safe-to-stop` watches.
A limit for the gossiped stall was rejected: a short one stops every change of replicas on slow disks, and a long one leaves the wrong answer for that long.

**Cost.** While syncs take over a second on most disks, `safe-to-stop` and the status of zones refuse for a part of each sync.

**Tests.** `TestLeaderReportsAMajorityOfHungDisks`, and `TestReplicasChangeWhileMostDisksAreSlow` for the cost. On separate processes both commands refuse 3, 13 and 38 s into the hang.

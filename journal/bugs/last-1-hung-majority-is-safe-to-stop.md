# last-1: `safe-to-stop` and `wait` succeed while most disks hang

**Found by** a model that tested the product. The syncs of two of three coordinators hung, every write timed out, and both commands exited with 0.

**Cause.** A voter lags if it lacks a committed entry. Without a quorum nothing commits, and hung followers still answer heartbeats.

**Failed attempt.** `isWorking` excluded a voter whose disk operation was 16 s old. That corrected `ListCurrentVoters` in the simulation, but not the commands on separate processes:
`listActiveVoters` reads `GroupStatus.IsActiveVoter` and `LaggingMembers` instead.

**Open,** without a test. Those fields need the same condition.

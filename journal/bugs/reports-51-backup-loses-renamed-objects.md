# reports-51: a restore lost the objects that were renamed during the backup

**Found by** a model that tested the product against other projects' bug reports.

**How it showed.** Of about 75 objects that were copied and then deleted during a backup of 128 shards, 4 to 7 had neither key after the
restore. Every command succeeded. For the same reason, a bucket that was emptied and deleted during a backup stayed deleted, although
earlier dumps had its objects.

**Cause.** Each group was dumped as it was when its turn came.

**Fix.** All dumps are of one instant. The command opens one stream to each leader, and takes them through three steps together:

1. Each confirms that it leads its groups.
2. Each delays new proposals, waits for those in progress, and opens a linearizable view of each group.
3. Each proves by another linearizable read that no command was committed since, and lets the proposals continue.

Every view was therefore current between steps 2 and 3. Safety rests on that proof alone, so a failover, an abandoned proposal or a stalled
command causes only another attempt. The dumps are then streamed from the views while writes continue.

**Rejected without building.** Opening all views at once only narrows the window. Two passes, of which the second adds objects, would
have to merge the rows of two states. Timestamps in the log would need clocks that order the writes of different shards.

**Cost.** Writes wait for one commit and one round trip to the command, and at most 2 s. Each proposal takes a semaphore. The views keep
deleted rows on the leaders' disks until the backup ends, and the death of a leader restarts the whole backup instead of one dump. Leaders
of 7556186 lack the call, so the command refuses them without `--allow-inconsistent`. The command of 7556186 still dumps in turn.

**Tests.** `TestClusterSnapshotIsTheStateOfOneInstant` fails if a dump uses the group's current state, and
`TestStalledSnapshotEndsItsPauseAndFails` fails without the proof of step 3.

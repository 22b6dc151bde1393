# backup-1: a backup never finished while commits took over 2 s

**Found by** a model that read the fix of reports-51.

**Cause.** The pause waits for the proposals in progress, and ended after 2 s in every attempt.

**Fix.** A leader reports that its pause has expired, and the command repeats with 4 s and 8 s. It then fails with that cause.

**Cost.** After an attempt of 2 s has failed, writes can wait for up to 8 s.

**Test.** `TestClusterSnapshotSucceedsWhileCommitsAreSlow`, with hosts in one process.

**On separate processes,** with every sync of 3 coordinators delayed, under uploads:

| Delay | Before the fix | After |
|---|---|---|
| 1.3 s | 6 of 6 backups succeeded. | 6 of 6 |
| 1.8 s | One timed out after 20 s, and three took 7 to 20 s. | 4 of 4, in 3.6 to 5.4 s; no PUT failed. |
| 2.2 s | A group had no leader. | 0 of 3: groups lost their leaders, and 32 PUTs failed too. No acknowledged object was lost. |

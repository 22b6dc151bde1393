# backup-1: a backup never finished while commits took over 2 s

**Found by** a model that read the fix of reports-51.

**Cause.** The pause waits for the proposals in progress, and ended after 2 s in every attempt.

**Fix.** A leader reports that its pause has expired, and the command repeats with 4 s and 8 s. It then fails with that cause.

**Cost.** After an attempt of 2 s has failed, writes can wait for up to 8 s.

**Test.** `TestClusterSnapshotSucceedsWhileCommitsAreSlow`, with hosts in one process. It was not run on separate processes.

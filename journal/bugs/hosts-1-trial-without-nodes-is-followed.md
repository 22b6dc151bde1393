# hosts-1: callers followed a trial restore of a backup without nodes

**Found by** a model that tested restores. The backup preceded the first node, and the trial ran at a replaced coordinator's address. Admin
commands failed, and the live gateway returned 503 even after the trial had stopped.

**Cause.** A cluster without nodes always has the fleet lease. So the trial stated that it had the fleet, which callers take as proof of a real restore.

**Fix.** A restore without nodes states that it lacks the fleet while it awaits a join token or has unconfirmed addresses.

**Cost.** Callers with old files treat a real restore of such a backup like any other that the nodes have not reached. A join token ends that.

**Test.** `TestTrialOfABackupWithoutNodesIsNotFollowed`, on separate processes.

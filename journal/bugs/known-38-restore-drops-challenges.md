# known-38: a restore dropped the pending challenges

**Found by** a model that read the code.

**Cause.** The lost history may have closed a challenge, and an honest node may then have purged its piece. That was first taken as proof that no fix exists,
although a purge takes `gc.trash_retention`.

**Fix.** A restore or an override [keeps the challenges](../two-histories.md#pending-challenges) if it has lost less than half of that time, or no control entry.

**What remains.** A challenge from after the backup is on no surviving disk. If a lost command lowered the retention, the operator must pass
`--void-challenges` to `reconcile`.

**Tests.** `TestRestoreKeepsThePendingChallengesOfARecentBackup` and `TestOperatorVoidsOnlyTheChallengesThatARecoveryHasKept`.

# known-38: a restore drops the pending challenges, and reconciliation excuses missing pieces

**Found by** a model that read the code. This part of the report is unchanged, and the manual states it.

No fix is possible. A challenge from after the backup is on no surviving disk.
The lost history may have closed an earlier challenge, deleted or replaced its piece, and lowered the retention. An honest node then has rightly purged
the piece, and nothing that survives distinguishes it from a cheater. Keeping the challenge would penalise that node for the loss of the metadata.

A cheater gains little. It cannot cause a restore. Its earlier failures and any suspension are in the backup. Reconciliation marks each piece
that it lacks or does not serve as lost, so those are repaired, and new challenges begin when audits resume.

`TestRestoreVoidsOpenChallengesAndFreezesVerdicts` and `TestRestoreFromOldBackup` show this behavior. The first marks the dropped challenge
as an expected failure.

# K4: an override did not say that the backup would lose less

**Found by** a model that read the design. The remaining replica can be hours behind a continuous backup, and the manual recommended the override.

**Fix.** While its rounds fail, the backup states its log positions to every coordinator. The override compares them with the longest remaining log of each group, and warns both before and after
`--accept-data-loss`. It does not refuse, because a restore also loses seconds of the intact groups.

**Failed attempt.** The positions were first part of the request for a cut, which a coordinator without a control leader refuses. Replicated times were rejected, since they stop in an outage.

**Limit.** A backup that is stopped, or a full one, is not compared. A coordinator that was down meanwhile has the same disk and receives the same messages whether or not that backup was taken.
Only the operator knows of it, so the command could do no more than warn always, which it does. `TestOverrideKeepsOrNamesAWriteThatAFullBackupHas` is the expected failure.

**Tests.** `TestOverrideSaysThatTheBackupWouldLoseLess` and `TestBackupIsComparedWithTheLongestRemainingLogOfItsHistory`.

# A resumed ledger period showed its control time as its date

**Found by** `TestRestoreFromOldBackup`, which failed once on a loaded machine: the period started 18 s before the end of the lost history.

**Cause,** from reading. A period that `ledger resume` opens has no wall time until its first interval, and the commands then showed its control time.
That is behind the wall clock by all earlier outages and steps of that clock. The machine's clock stepped during another run at about that time, and the log of the failed run shows no outage.

**Fix.** Reads convert the control time. No stored row changes.

**Test.** `TestResumedPeriodHasItsDateBeforeItsFirstInterval`.

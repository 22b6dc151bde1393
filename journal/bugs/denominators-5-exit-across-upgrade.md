# denominators-5: an exit that spans the upgrade to feature version 3 inflates the failed fraction

A model that tested the product found it. 6 of a node's 2,000 pieces were corrupt, and it was disqualified with "6 of 691 pieces failed".

**Cause.** The count of [backlog-3](backlog-3-exit-inflates-failed-fraction.md) is replicated from feature version 3 on, when the exit has
already reduced it. Version 2 has the same bug for every exit.

**Open.** No fix was attempted, because version 2 does not record the initial count. Start exits after the upgrade.
`TestExitAcrossAnUpgradeWithCorruptLastPiecesIsNotSuspended` shows the verdict for the reduced count, but performs no upgrade.

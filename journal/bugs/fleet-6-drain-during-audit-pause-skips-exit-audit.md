# fleet-6: a node that is drained while audits are paused exits without an audit

A model that tested the product found it. A node that answered nothing was exited with no passed and no pending challenge.

**Cause.** Only a node's own request reached the fix of [core-6](core-6-exit-during-audit-pause.md).

**Fix.** During a pause, the control leader checks ten times a second that every exiting node with pieces has 16 pending challenges. That
also covers a request whose audit a failover has lost.

**Test.** `TestDrainDuringAPauseGetsAnExitAudit`.

**Cost.** An exit that has pieces left during a pause ends only after it, also if it began earlier.

**Replaced.** The [sealed sample](../sealed-sample.md) has replaced this fix and the tests of its mechanism.
`TestExitNeedsPiecesThatTheNodeWasNotAskedFor` has the scenario.

# core-6: a wiped node exits with its held pay while audits are paused

A model that tested the product found it. None of its 177 pieces was valid.

**Cause.** The pause skipped the exit audit, and discarded the losses that repair found.

**Fix.** Both become pending challenges, which are sent after the pause, and for which the exit waits. A node that awaits reconciliation is
exempt, because restored metadata lists pieces that it has rightly deleted.

**Test.** `TestExitAuditOfAPauseFollowsThePause`. The real node was suspended with 15 failures.

**Cost.** An exit that is requested during a pause ends only after it.

**Replaced.** The [sealed sample](../sealed-sample.md) has replaced this fix and the tests of its mechanism.
`TestExitNeedsPiecesThatTheNodeWasNotAskedFor` has the scenario.

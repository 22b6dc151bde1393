# verdicts-2: a node with 30 pending challenges drops its pieces and exits

A model that tested the fix of [audit-limit](audit-limit-shelters-exiting-node.md) found it. Three nodes kept the 30 shares that they had been
asked for, and exited with two failures each.

**Cause.** Challenges that the node knew took the place of the exit audit. The limit of 32 open ones truncated it, and during a pause they
counted toward its 16, so a node with 16 to 31 got none.

**Fix.** Every exit draws 16 new challenges. Those beyond the limit stay unsent until the node answers others. By reading, two more ways
remained, and both are closed. Directed challenges of the same round could displace the new ones. An issued challenge that timed out took the
position of an unsent one; pending challenges are therefore ordered by ID, and issued ones count toward the 32 that the node may learn.

**Tests.** `TestPendingChallengesDoNotShortenAnExitAudit`, with and without a pause, for a cheater and for a node whose disk hung,
`TestDirectedChallengesDoNotDisplaceThoseOfAnExitAudit` and `TestLastChallengesOfAnExitAuditStayUnsentWhileEarlierOnesTimeOut`.
Three of three real cheaters were suspended.

**Cost.** An exit during a pause gets up to 48 challenges. It needs feature version 3.

**Replaced.** The [sealed sample](../sealed-sample.md) has replaced this fix and the tests of its mechanism.
`TestExitNeedsPiecesThatTheNodeWasNotAskedFor` has the scenario.

# denominators-3: a node destroys 10% of its pieces, fails 16 audits and exits

A model that tested the product found this regression of the fix of [backlog-3](backlog-3-exit-inflates-failed-fraction.md).

**Cause.** Reported losses are discarded at a limit of pending challenges, so a burst of 400 counted as 16. The piece rules divided that
by the 4,000 pieces at the start of the exit.

**Fix.** That denominator applies only to at most 10 failures. From 11 on, as many as suspend any node if they are random and consecutive, the
denominator is again the largest count at the failures.

**Test.** `TestTruncatedFailureCountIsNotDividedByExitPieceCount`.

**Cost.** It undoes a part of that fix. An honest node is suspended again if 11 or more failed pieces are 0.5% of its remaining ones.

**Replaced.** The [sealed sample](../sealed-sample.md) has replaced this fix and the tests of its mechanism.
`TestFailuresOfAnExitAreComparedWithItsInitialPieceCount` has the scenario.

# fleet-2: a suspended node is reinstated by failing further challenges on purpose

A model that tested the product found it. Two of three nodes that had lost 2% of their pieces were reinstated without proving any of those. It
was a regression of [leads-7](leads-7-suspended-cheater-exits-with-held-pay.md).

**Cause.** The rule that over half of the failures must pass their recheck also counted those since the suspension. Deliberate ones diluted
the sample of 64 as well, until the real ones in it were below the score that prevents a reinstatement.

**Fix.** Over half of the failures that led to the suspension must pass by themselves. A first fix also let at most one of the
sample fail. That was [not enough](verdicts-1-early-deliberate-failures-reinstate-cheater.md), and a larger sample replaced it.

**Test.** `TestDeliberateFailuresDuringASuspensionDoNotConcealALoss`.

**Cost.** It needs feature version 3.

**Replaced.** The [sealed sample](../sealed-sample.md) has replaced this fix and the tests of its mechanism.
`TestOnlyTheSampleDecidesTheVerdictOfALargeNode` has the scenario.

# fleet-2: a suspended node is reinstated by failing further challenges on purpose

A model that tested the product found it. Two of three nodes that had lost 2% of their pieces were reinstated without proving any of those. It
was a regression of [leads-7](leads-7-suspended-cheater-exits-with-held-pay.md).

**Cause.** The rule that over half of the failures must pass their recheck also counted those since the suspension. Deliberate ones diluted
the sample of 64 as well, until the real ones in it were below the score that prevents a reinstatement.

**Fix.** Over half of the failures that led to the suspension must pass by themselves. Once the later ones are a sample, at most one of them may fail.

**Test.** `TestDeliberateFailuresDuringASuspensionDoNotConcealALoss`.

**Cost.** It needs feature version 3. By calculation for a sample of 53, a node with 0.01% bit rot that restores its disk is disqualified once in 70,000 cases.

**What remains.** A node can [cause its own suspension too](verdicts-1-early-deliberate-failures-reinstate-cheater.md).

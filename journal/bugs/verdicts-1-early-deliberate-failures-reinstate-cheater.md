# verdicts-1: a node that fails every challenge on purpose conceals a small loss

A model that tested the fix of [fleet-2](fleet-2-deliberate-failures-reinstate-cheater.md) found it. Twelve nodes lost 2% of their pieces, failed
every first challenge, and proved what they had at the recheck. Six were reinstated.

**Cause.** A sample of about 53 failures stood for thousands, which cannot show a loss of 2%. By reading, the owner could also fill it with
directed challenges of pieces that the node has.

**Fix.** A suspended node keeps the failures that led to its suspension, and each later random one up to 512. Beyond that they are a
uniform sample, of which all but two must pass. Every random challenge of a lost piece fails, so no choice or timing of deliberate failures
lowers the lost fraction of the sample below that of the node. Directed failures have a separate sample of 64. Rechecks are sent 64 at a time,
so a slow link has the same load as before.

| Loss | 0.01% | 0.1% | 1% | 2% | 5% |
|---|---|---|---|---|---|
| Passes a sample of 53, calculated | 99.999% | 99.9% | 90% | 71% | 25% |
| Passes a sample of 512 | 99.998% | 98.5% | 11% | 0.2% | 0.0000002% |

Rejected by reasoning: a probation of fresh challenges. Each failure marks its piece lost, so a small or an exiting node can leave none to draw.

An operator's suspension reduces the sample to 64. No recheck follows that suspension, and its reinstatement clears all failures, so no verdict
uses the smaller sample.

**Tests.** `TestFailingEveryChallengeDoesNotConcealALoss`, with cheaters and a node that restores its disk, and
`TestRechecksOfALongSuspensionAreSentInBatches`.
Six of six real cheaters were disqualified.

**Cost.** The record of such a node grows from about 6 kB to 60 kB until its verdict, and each failure rewrites it. The recheck takes up to
5 minutes. It needs feature version 3.

**Replaced.** The [sealed sample](../sealed-sample.md) has replaced this fix and the tests of its mechanism.
`TestOnlyTheSampleDecidesTheVerdictOfALargeNode` has the scenario.

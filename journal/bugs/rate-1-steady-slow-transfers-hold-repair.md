# rate-1: slow transfers at the target fraction keep the background rate low

**Open.** It delays repair that is not urgent. Urgent repair has no rate.

**Found by** a model that tested the product, with the gateway's meter and the leader's controller in virtual time. The nodes could carry 100 cores of repair, and the customers' latency rose
from 20 to 300 ms at the loss, for another reason. With 2 such requests a second, repair averaged 8 cores over 10 minutes. That case is fixed: fractions are of at least 25 transfers, and the gateways
measure their baseline for 12 s after the rate was at its minimum.

**Remainder.** The [controller](../background-rate.md) holds the rate wherever 1% of the transfers count as slow, and renews the baseline only near its minimum. Mean cores of repair:

| Requests a second | Slow | First minute | 10 minutes |
|---|---|---|---|
| 10 | All | 1.1 | 2.1 |
| 12 | Half | 5.5 | 22 |
| 400 | 1.2% | 1.7 | 64 |

79 of the 84 combinations that were tried averaged at least 75 over 10 minutes.

**Possible fix.** Fall to the minimum for one baseline span whenever customers have limited the rate for some minutes. That costs a few percent of a long repair, and was not built.

**Test.** `TestRateRecoversIfSlowTransfersStayAtTheTargetFraction` is an expected failure.

# rate-1: slow transfers at the target fraction keep the background rate low

**Found by** a model that tested the product, with the gateway's meter and the leader's controller in virtual time. The nodes could carry 100 cores of repair, and some of the customers' requests
took 300 instead of 20 ms, for another reason. With 1.2% of 400 requests a second, repair averaged 1.7 cores in the first minute. With all of 10, it averaged 2.1 over 10 minutes.

**Cause.** The controller held the rate wherever 1% of the transfers counted as slow, and renewed the baseline only near its minimum.

**Fix.** It subtracts [the fraction that is slow without repair](../background-rate.md#latency-that-repair-does-not-cause), and measures that again when an excess lasts.

**Tests.** `TestRateRecoversIfSlowTransfersStayAtTheTargetFraction` and `TestRateRecoversFromLatencyThatRepairHasNotCaused`.

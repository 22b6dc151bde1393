# shared-lines-1: a node that nobody reads can stall most piece challenges and stay healthy

**Open.** A model measured it in the simulation. A node sent only the first range of its piece challenges, except for one in N, and had no real reads.
These are the trials of 10 that made it unserving within 24 hours:

| Served challenges | 6e94297b | With [withdrawal](../shared-lines.md) |
|---|---|---|
| 1 in 2, 3, 6 or 7 | 10 each | 0 each |
| 1 in 5 | 10 | 1 |
| None | 10 | 10 |

**Cause.** One served challenge withdraws all slow ones before it, and a score of 0 ends the follow-up. Honest nodes that share a line depend on both.

**Why it stays.** Their challenges look the same. Keeping a part of each slow challenge was not built: by calculation, the audits during the idle time after a served challenge remove half of its weight.
Dropped pieces are still found by audits, and real reads have their own score.

**Test.** `TestUnreadNodeThatStallsEveryOtherPieceLosesHealth` is the expected failure.

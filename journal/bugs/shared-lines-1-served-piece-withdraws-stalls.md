# shared-lines-1: a node that nobody reads can stall most piece challenges and stay healthy

A model measured it in the simulation. A node sent only the first range of its piece challenges, except for one in N, and had no real reads.
These are the trials of 10 that made it unserving within 24 hours. The times include the wait of up to 10 hours for the first routine challenge.

| Served challenges | 6e94297b | With [withdrawal](../shared-lines.md) | With the fix | Its median; longest time |
|---|---|---|---|---|
| 1 in 2 | 10 | 0 | 10 | 9.7; 14.1 h |
| 1 in 3 | 10 | 0 | 10 | 8.0; 13.6 h |
| 1 in 5 | 10 | 1 | 10 | 7.5; 10.8 h |
| 1 in 6 or 7 | 10 each | 0 each | 10 each | 7.1; 9.9 h |
| None | 10 | 10 | 10 | 3.0; 9.5 h, as before |

**Cause.** One served challenge withdraws all slow ones before it, and a score of 0 ends the follow-up. Honest nodes that share a line depend on both.

**Fix.** The first challenge of each series has [its own score, with a backoff](../shared-lines.md#first-challenges).

**A second defect.** Reports had no priorities, so a node's background bytes also exempted the timeouts of urgent repair. Reports now count the unserved
reads that had background priority, and background load exempts only those.

**Tests.** `TestUnreadNodeThatStallsEveryOtherPieceLosesHealth`, and the case "stalls urgent reads" of `TestBackgroundReadsMayYieldButNotStall`.

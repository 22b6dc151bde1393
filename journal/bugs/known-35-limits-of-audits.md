# known-35: limits of audits that a stated exception covers

A model compared each with the promises. None of these was changed.

| Limit | Why it breaks no promise |
|---|---|
| known-35: a node that stalls or goes offline delays its verdict by 24 hours to 30 days | Those are the [deadlines of containment](../../docs/audits.md#containment). It must still answer the same challenges, and is unpaid and repaired within minutes. A shorter deadline would fail an honest node with an outage. |
| known-36: a node that refuses only the workers is not disqualified, and a majority defers verdicts | [The guarantee](../../docs/guarantees.md#going-offline-does-not-escape-an-audit) states both. The first has failed no audit, and [loses its pay](service-3-empty-node-that-refuses-workers-is-paid.md) if it drops pieces. The failures of a majority stay pending, and count when the circuit breaker closes. |
| known-39: a loss of 1% by one measure alone shows as 0.5% | It is caught within a day: see the last rows below. The exception for losses below 0.4% applies to the mean of both measures. |
| known-40: damage reports are limited to 1% a day, and deferred during an audit | [Verdicts](../../docs/audits.md#verdicts) states both. Otherwise a node could report what it has dropped once it is challenged. |
| known-46: a node whose heartbeats starve for 30 s is offline | That is the definition of offline. It fails no audit, and is healthy and paid from its next heartbeat. |
| known-53: an unindexed log that cannot be opened prevents the start | No crash causes that. The node loses nothing, and its error names the remedy. |

## "A loss below 0.4% is never penalised"

The manual of 7556186 said so, as a limit of detection. That release has the same weights and limit, so it was not true there either.
No sampling rule can make it a guarantee: 11 failures in a row must suspend a node, and
any loss of 11 pieces can produce them. Certainty would need 1,440 failures from a node of 360,000 pieces, which is 144,000 challenges at a loss
of 1%. The manual therefore gives the frequencies. Each row has 100 simulated nodes of that size, whose failed pieces leave the sample.

| Loss by count | By bytes | Suspended within 4 days | Median | Longest |
|---|---|---|---|---|
| 0.1% | 0.1% | 0 | | |
| 0.2% | 0.2% | 0 | | |
| 0.3% | 0.3% | 5 | 48 h | 77 h |
| 0.39% | 0.39% | 68 | 14 h | 93 h |
| 0 | 0.5% | 0 | | |
| 0 | 1% | 100 | 3.4 h | 20 h |

## Limits with an expected failure

| Limit | Why it stays | Test |
|---|---|---|
| An exit with a loss of 0.39% is sometimes disqualified, and one with 1% sometimes passes | They expect 4 and 10 unproven pieces of 1,024, and [each limit](../sealed-sample.md#the-limit) trades one error for the other. A sample of four times the size would separate them better, at four times the stored rows; it was not tried | `TestSampleSeparatesLossesNearItsLimit` |
| An owner's urgent repair delays containment by 5 minutes | An honest node on a line that those reads fill gives [the same reports](../shared-lines.md#urgent-repair) | `TestOwnersUrgentRepairDoesNotDelayContainment` |
| A restore of an old backup drops pending challenges | The node may have answered in the lost entries, and rightly collected the piece | `TestRestoreOfAnOldBackupKeepsPendingChallenges` |

# fleet-7: full downlinks of the witnesses make an honest node unserving and unpaid

A model that tested the product found it, also in 7556186. With two gateways and the workers behind full links of 6 Mbit/s, the first of 48
honest nodes was unserving after 4 to 6 minutes.

**Cause.** In one traced run, the gateways left 1% of their real reads unserved, but over 40% of their challenges at nodes with a score. Single
nodes failed both gateways for a minute, even for 4 KiB, while they served a worker. The likely cause is TCP's backoff after repeated losses;
no packets were captured. Too few nodes fail to put the witness at fault, and two such witnesses corroborate each other.

**Failed attempt.** Including the nodes that were already failing in the witness's baseline lowered the verdicts of the test below from 96 to
17. Intermittent cheaters then failed `TestManySelectiveNodesAreFoundAndRecover`, so it was undone.

**Fix.** A witness reports that it is congested if over 60% of the nodes that served it took over a tenth of their timeout. Unserved reads are no
samples, so stalling nodes cannot cause that report. For 100 s its timeouts then cost health but not pay, because nobody can tell whose
stall it is. Refusals, and timeouts at any other witness, end the pay after 14 more intervals.
Discarding the timeouts instead would keep stalling nodes
healthy during every uncapped repair.

**Tests.** `TestStalledConnectionsOfCongestedReportersMakeNoNodeUnserving`, whose stalls are modelled,
`TestCongestionKeepsNoFailingNodeHealthyOrPaid` and `TestOnlyAFullDownlinkIsReportedAsCongestion`.
On the real links, up to 5 of 48 nodes were unserving at once in 10 minutes, and none was unpaid.

**Distance.** A model suspected that distant nodes make a witness report congestion for ever, which would keep stalling nodes paid. On simulated links
of 2 to 50 Mbit/s with round trips of 40 to 500 ms, with and without a few near nodes, none of 128 estimates did. Those links have no TCP slow start,
so the case is untested on real ones.

**Cost.** An honest node can still be unserving during the congestion. A node that stalls only congested witnesses is paid until about
4 minutes after it. A witness of 7556186, or one without real reads, reports no congestion, so
[its timeouts count](rechecks-1-one-congested-gateway-keeps-unserving-node-paid.md) even if it shares the full link.

**An unverified attempt.** In an interval with reads of a congested witness, the sum that includes challenges tolerated 50% instead of 10%. The sum of
real reads was unchanged. In the test above, the verdicts of honest nodes fell from 132 to 0. Simulated cheaters under congestion were found later:

| Stalled large reads | Longest time to unserving | With the attempt |
|---|---|---|
| All | 2.7 min | 3.8 min |
| Half | 7.8 min | 10 min |
| 30% | 13 min | 36 min |

With that tolerance for real reads too, the last kind was not found in 2 hours. A run of 10 minutes with 48 nodes and real links of 6 Mbit/s, whose
queues had 100, then 10, then 25 packets, made no node unserving with or without the change. It was not kept, because it delays true verdicts and its benefit
showed only in the model. It needs a run that reproduces the bug.

Further runs of 2 to 6 minutes with 36 to 48 nodes and fixed queues did not reproduce it either. Without the change, queues of 30 or 50 packets caused no score.
With 24 packets, the highest score in 200 s was 3.5 without the change and 1.5 with it, in one run each. Neither was near the limit of 12.

**Constant scores.** With queues of 10 or 24 packets, all scores stopped changing for minutes. That is the
[rule for a witness at fault](../../docs/audits.md#service), and no bug. In the run with 10 packets, an alert named each gateway as failing to read from most nodes,
so their reads counted neither for nor against any node. The scores fell again about 90 s after the links' limits were raised.

**Replaced.** The pay of every unserving node is now [deferred](../deferred-pay.md) and released by its recovery, whether or not a reader reports congestion. The report only
shortens the recovery.

**Withdrawal.** A served challenge now withdraws what the timeouts of congested witnesses have added to the sum that includes challenges, as for [shared lines](../shared-lines.md). The sum of real
reads is unchanged. The verdicts of honest nodes in the test above fell from 128 to 0. That was not run on real links, which no longer reproduce the bug.

The price is paid only while the witnesses report congestion. These are the median and the longest time to unserving in 20 simulated trials:

| Stalled large reads | Before | With withdrawal |
|---|---|---|
| All | 2.5; 2.7 min | 2.5; 2.7 min |
| Half | 5.2; 8.0 min | 10; 15 min |
| 30% | 11; 15 min | 22; 33 min |

Challenges cannot tell those nodes from honest ones, a third of whose pieces are late on such a link. The promise to honest nodes takes precedence.

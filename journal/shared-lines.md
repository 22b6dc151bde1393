# Honest nodes on slow, shared lines

**Decision.** Background responses may yield down to 24 KiB/s, and the service score accepts 4 kB/s of them. A piece challenge that is only slow is repeated at a random time, and a served one
withdraws it, except from the score of [first challenges](#first-challenges). The first timeout of an audit contains no node whose link carries the cluster's other reads.

## Problem

On `storm --links home`, 1 to 3 of 119 honest nodes were contained in most runs, and nodes that shared a line of 2 Mbit/s could end unserving. A trace of every call, and of each line's queue
twice a second, showed one loop with four links. In the traced runs, three nodes shared 116 kB/s.

1. Each node's pacer sent at least 72 KiB/s, so the three kept the line's queue full.
2. A node was *loaded*, which excuses timeouts, only from 64 kB/s of completed reads. Each got 39 kB/s, and canceled reads counted as nothing. So repair's timeouts counted against it.
3. That caused piece challenges, to which background responses yield. The challenges thus caused more timeouts of repair, also for two nodes on 140 kB/s.
4. The challenges of the three nodes ran at once, missed the minimum rate, and were repeated at once. Audits waited 2 to 4 s behind them.

The fourth link needs no repair. In the simulator with the default settings, an outage of 25 s of a line with three nodes made them unserving in 50 of 50 trials, at 106 and at 150 kB/s.

## Options

| Option | Verdict |
|---|---|
| Pace piece challenges, so that audits pass them | Not built. It shortens the audits' wait, but the challenges would still fail, and a node could tell them from downloads by their priority |
| One challenge at a time in each subnet | Not built. Nodes that share a bottleneck need not share an address, and it would delay the verdicts on a cheater with many nodes |
| A lower `service.minimum_rate` | Rejected. It is what a customer's download needs from each of 29 holders |
| Ignore a background read whose connection made progress | Rejected. It does not cover "busy" at a second worker, and a node could stall chosen ranges without an extended challenge |
| **Count received background bytes as load, at a sixteenth of the rate** | Chosen. It excuses only background reads of workers, and the node must still serve an extended challenge every 5 minutes |
| **Random idle times, and withdrawal** | Chosen. It needs no knowledge of who shares a line. A node that has served once leaves the line to the others |

## What each change gained

| Change | Measurement | Before | After |
|---|---|---|---|
| The floor of 24 KiB/s | Three pacers on a simulated line of 0.85 Mbit/s: median wait; 99th percentile | 513; 899 ms | 25; 180 ms |
| Background load | Simulated node that sends 8 kB/s to repair while its reads time out | Unserving | Serving. At 2 kB/s it is still unserving |
| Idle times of one duration, and withdrawal | Trials with a verdict, for three nodes on 106 kB/s | 50 of 50 | 1 of 50 |
| Eight durations after a served challenge | The same | 1 of 50 | 2 of 1,000, and none at 150 kB/s |
| The three together | Highest score in a storm of 60 segments on `home`, of the limit of 12; contained nodes. One run each | 11.1; 1 | 4.2; 0 |

## Result

These are three runs each on 8 cores of an otherwise idle machine, with the command of [Performance](../docs/performance.md#repair-on-home-links). The second column has another draw of the lines in each run.

| `--links home` | Seed 1 | Other seeds |
|---|---|---|
| Honest nodes contained or unserving | 0, 0, 0 | 0, 0, 0 |
| Read p50 over its baseline | 1.80, 1.97, 1.97 | 1.67, 1.53, 1.50 |
| Read p95 | 1.84, 1.77, 1.78 | 1.57, 1.81, 1.48 |
| Read p99 | 2.88, 2.21, 1.97 | 1.70, 2.15, 1.86 |
| Time to safe, s | 35.6, 41.9, 34.9 | 31.2, 33.9, 25.5 |

On `--links random`, one node was contained in each of three runs. That profile takes links down for up to 6 s, against the local `audit.timeout` of 4 s. In a fourth, traced run, the node's link was down for 5.5 s before repair began.

## Containment on random links

Eleven later runs of that benchmark logged each outage of a link and each timeout. Eight had the addresses that relate the two. Every containment in them followed an outage of that
node's own link, of 4.8 to 6.0 s, and came from the challenge that this outage had delayed beyond the local `audit.timeout` of 4 s. None was caused by load. The default timeout is 15 s.

## The cost for detection

A slow challenge counts for two intervals, which pays for its idle time. The simulated node that trickles at 50 kB/s is unserving 364 s after its failed read in the median and 448 s at the 99th percentile,
against 411 and 460 s. The other four selective behaviors have identical times.

A first version also gave the long idle time to a served piece that was too small to show anything. That raised the 99th percentile to 771 s.

## First challenges

Withdrawal let an unread node [serve one challenge in seven](bugs/shared-lines-1-served-piece-withdraws-stalls.md). One challenge cannot tell that node from an honest one. But
collisions depend on how often we challenge, and stalls do not. So a third sum has only the challenges that repeat no slow one. Nothing is withdrawn from it, and
audits do not lower it. While it is positive, the node gets a challenge at random times, with a mean distance of 2 minutes times 1 plus the sum.
Timeouts of a congested witness do not raise it.

| Option | Verdict |
|---|---|
| Keep a part of each slow challenge | Not built. By calculation, the audits during the idle time remove half of its weight |
| Count a slow challenge that overlapped with no other | Not built. In a large fleet all overlap, and two cheaters would exempt each other |
| Lengthen the idle time of the node with the sum | Not built. It would suspend all challenges of a cheater for hours |
| **A sum of first challenges, with a backoff** | Chosen |

| Simulated trials with a verdict on an honest node, after an outage of the line | Before | After |
|---|---|---|
| 3 nodes on 106 kB/s, for 1 hour | 2 of 1,000 | 1 of 1,000 |
| The same for 24 hours | 0 of 100 | 0 of 100 |
| 3 nodes on 150 kB/s, for 1 hour | 0 of 1,000 | 0 of 1,000 |
| 6 nodes on 150 kB/s, for 4 hours | 99 of 200 | 97 of 200 |
| 10 nodes on 250 kB/s, for 4 hours | 126 of 200 | 131 of 200 |

A verdict needs the doubling of relapses, because the sum takes hours to return to the limit. So relapses are kept while it is at least 3. On its second and
third day, a node that serves 1 in 2 is then unserving for 51 to 93% of the time, and one that serves 1 in 7 for at least 97% (8 trials each).

A first version also summed the challenges of unserving nodes, and kept relapses at any positive sum. Of 29 nodes that had trickled for 12 hours, some then
took over 30 minutes to recover in 4 of 12 trials. That still happens in 10 of 40, against 1 of 40 without the sum. In the one traced case, the node had 5 relapses.

A second version reset the last failing witness with the sums of reads. A node with a slow route to one of two gateways then got 4 verdicts in 72 simulated hours, because half of
its first challenges took that route. Now the other gateway sends them until the sum is 0.

## More nodes on a line

With a mean idle time of 0.8 durations, six nodes keep 3.3 challenges running, and a line of 150 kB/s carries two. That was bug shared-lines-2. The idle factor now grows by 0.4 for each other
node whose last challenge was slow, anywhere in the fleet, since nothing shows who shares a line. Nodes that trickle together gain the same time, so the growth is bounded.

| Growth for each other node; their limit | Trials of 200 with a verdict: 6 nodes on 150 kB/s | 10 on 250 | 16 on 400 | 6 on 110 | 10 on 180 | Mean minutes to the verdict on 1; 2; 12 nodes that trickle |
|---|---|---|---|---|---|---|
| None | 97 | 131 | 185 | 199 | 200 | 6.6; 6.8; 8.7 |
| **0.4; 3** | 0 | 0 | 1 | 89 | 58 | 6.6; 7.5; 15.7 |
| 0.4; 5 | 0 | 0 | 0 | 42 | 6 | 6.6; 7.5; 23.4 |
| 0.25; 9 | 1 | 0 | 0 | 103 | 13 | 6.6; 7.4; 23.3 |

A large fleet probably always has three such nodes, so the last figure then applies to a single node too.

## Urgent repair

Urgent repair is not paced. With `--links home --set repair.urgent_threshold=48`, half of the segments are urgent, and some lines answered no audit for 30 s. A trace showed two ways to containment.
A first attempt timed out before any read of that node had ended, so the node did not count as loaded. And load exempts no second attempt, because a node's owner can cause load.

Workers now report the bytes that urgent repair *requests* of each node, whatever arrives. I assumed that no node can cause those, and allowed an hour. A review showed that an owner who is also a customer can,
by committing segments with 35 to 40 pieces. The limit is therefore 20 times `audit.timeout`, or 5 minutes. The longest series of timeouts in the traced storms lasted 10 times it.

| Storms of 30 segments on 4 loaded cores, seeds 1 to 3 | Honest nodes contained | Unserving | Seconds until none is urgent |
|---|---|---|---|
| Before | 4, 4, 4 | 1, 2, 0 | 28, 33, 17 |
| Urgent reads exempt a node's timeouts for an hour, and every node's first attempt | 0, 1, 0 | 0, 1, 0 | 16, 29, 21 |
| And every node's attempts for 4 times `audit.timeout`, because the contained node had had no urgent read | 0, 0, 0 | 0, 2, 3 | 25, 24, 24 |
| And they count as load in the service score. Seven runs | 0 in all | 0 in all | 19 to 25, and once 50 |

In that slow run, one urgent segment finished 9 s after all others. Its cause was not traced. Pacing urgent reads was not tried, because it would slow them.

## Limits

- With 18 kB/s for each of 6 or 10 nodes, an outage of the line still ends in a verdict in 29 to 45% of the trials, and with 11 kB/s in all. That is bug shared-lines-3, with an expected-failure test.
- An owner who keeps urgent repair running delays the containment of a node, and so its loss of health and pay, by up to 5 minutes.
- A node that stalls urgent repair stays healthy if it serves the stalled ranges within 65 s. Its owner could already achieve that with downloads.
- After an accidental slow challenge, a node must serve nine whole pieces to clear its sum of first challenges. If that happened to most of a large fleet, and no reporter found itself congested,
  they would compete with routine challenges for the budget. This is from a review of the code, and was not simulated.
- A change of the control leader resets the sum of first challenges. The node is then tested again by its next routine challenge.
- A node that serves everything else can limit repair that is not urgent to 4 kB/s.
- A node that sends to repair and stalls audits is contained one retry later, which is 45 s. With several workers that was already so.
- A change of the control leader makes the slow challenges so far final. They then decay like other failures.
- Seven slow challenges in a row can still be an accident, as in those 2 of 1,000 trials. The node's pay is then deferred, and released when it recovers.

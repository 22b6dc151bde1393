# Scoring service separately from possession

## Decision

Gateways and workers report first attempts and verified bytes per node. The control leader keeps a CUSUM score per node and role in
memory, and replicates the resulting fact, `Unserving`, and a [checkpoint](mass-failure.md#failovers). Piece challenges fill the gaps between real reads. They are returned in
the reply to a report, so gateways execute them too. [Audits](../docs/audits.md#service) summarizes [the rules](#the-rules-in-detail).

## The problem

With 29 of 84 nodes refusing every get of more than one share and 26 stopped, no object was readable, while health was 53 with no alert.
Three regions that ran for 8 s in every 28 were never offline and kept their health.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Unit of evidence | One observation per 10 s interval | Per request: a crash under traffic fails hundreds of reads in the 30 s before the node is offline, more than a cheater without traffic fails in a week |
| Slow nodes | Unserved reads are excused while the total rate is at least 64 kB/s | A minimum rate per read punishes a shared link, and a node escapes it by serving only retries |
| Measuring that rate | Reported bytes buy time at the minimum rate, up to 32 s | Bytes per interval: 30 readers of 128 KiB at 1 Mbit/s finish together, so most intervals would show none |
| Who sends piece challenges | Both roles | Only workers: a node that serves workers and no gateway would be found only when customers read |
| Where the score lives | The leader's memory, later with checkpoints | Every score in the log: 20,000 changes per interval, to save a few minutes after a failover |
| A witness is at fault above | 60% of the nodes | 50%: the case above has exactly half of the online nodes cheating |
| Estimating that share | Known failing nodes, plus a sample of the others | The share of recent reads: follow-up challenges go to failing nodes, so 100 cheaters would make an idle gateway look cut off |

These rejections are reasoned, not measured.

## What failed

Each row is the gain of that change alone.

| Finding | Change | Result |
|---|---|---|
| Two gateways that lost a quarter of their reads, at random, made 81 of 84 honest nodes unserving in 2 simulated hours. With few reads they never failed on 60% of the nodes at once | Subtract the witness's own failure rate, from the 8 samples per region | 9 nodes |
| Regions with unlucky samples left the numerator but not the denominator | Correct the denominator | 5 |
| Excluding them at all biases the estimate | A moving average over 64 samples | 1 |
| The larger of the fractions by count and by bytes exceeds the failure rate | Tolerate twice the average | 0 |
| Eight served follow-ups cancel one unserved read, so a node that recognizes challenges could refuse all of repair's 300 reads a day | A second score for real reads alone, and a penalty that doubles | Healthy after 69 of 288 reads on the first day |
| Workers sent challenges with the priority of repair. Nodes decline such reads when unreported clients fill their link, and the fault test counted them as repair out of order (24 violations) | Foreground priority, like other audits | None |

In the fault test, a node that served only audits was caught in one run and not in the next: most pieces there had one share, so it
served them whole. The preload now has larger pieces too, and the seed selects that node or one that serves only retries.

## Results

| Run | Result |
|---|---|
| 84 node processes, local timers, no reads: 29 audit-only and 26 stopped | All 29 unserving after 89 s; health 26, with alerts; no honest node affected |
| 84 node processes, production timers: 3 of 7 regions paused for 20 s in every 28 | The first unserving after 363 s, all 36 after 477 s; health 47 |
| Uncapped storm on `slow` links: 98 nodes, 4 workers, 32 MiB segments | No node unserving; no online node contained or with a pending challenge in 8 samples |

These are single runs on a shared machine. [Performance](../docs/performance.md#time-to-detection) has the simulated figures.

## Found by a review

Each figure is from one run on a shared machine, with local timers.

| Finding | Change | Result |
|---|---|---|
| 20 audit-only nodes of 45 online, under 115 reads of small objects a second. Those reads made them loaded. After 159 s health was 45, and all 10 large objects were unreadable | Load excuses no error, and small reads do not dilute a failed piece challenge | All 20 unserving within 99 s; health 25 |
| Simulated: 150 unserving nodes that trickle took the whole challenge budget, so a node that served again stayed unserving | They are challenged last | It recovers within 30 minutes, and a new cheater is found |
| 60 nodes on `slow` links, and 8 loops of `nimbara cp`. All 3 nodes with 1 Mbit/s were unserving within 3 minutes, in two runs | The node refuses unreported reads while a witness gets under 96 KiB/s | Not enough: scores of 4.9 to 7.4 after 160 s, and rising |
| That passed on simulated links. On real sockets, the likely cause is the bytes that 8 connections had already buffered | A lag of 2 s also limits unreported reads to a quarter of the link for 5 minutes | The highest score was 0.8, and the clients' total stayed at 29 MB/s |

Direct clients report nothing, since a customer could excuse a node or frame it. The bytes of the orders that coordinators issue to them
would bound their load, but a node's owner could request orders and not use them. A share that the node enforces needs no such trust.
Its price is that a node can tell these readers from witnesses by the order, as it already could by the source address.

## Open

- A loaded node that answers "busy" to large reads, or to all workers, cannot be told from an honest one, and keeps its health while that load lasts.
- [Mass failure](mass-failure.md) has the case of most nodes failing, and what it leaves open.
- Nodes of the first release do not keep a rate for witnesses.

## The rules in detail

### Piece challenges

A **piece challenge** has a witness read and verify a whole piece. It is unserved if any part arrives over 5 s
(`service.response_timeout`) later than it would at 64 kB/s (`service.minimum_rate`). The first attempt at a share is unserved after the same 5 s.

Workers send one to a node that has served them no large read for 10 hours (`service.challenge_interval`), and so do gateways. After an
unserved read the node gets one about every 10 s, until it has served 8 in a row. Piece challenges use at most 30% of `audit.bandwidth_limit`.
If that does not cover all, new suspects come first, and nodes that are already unserving and still fail come last.

### The service score

Each node has one **service score** with the workers and one with the gateways. Every 10 s (`service.interval`) in which the node was read
adds the unserved fraction minus 0.1. The score therefore rises only while over 10% of the reads are unserved, by count or by bytes.
An interval with an unserved piece challenge and no served large read counts as wholly unserved.

When either score reaches 12 the node is **unserving**. That takes 14 intervals without a served read, so a crash does not cause it. An
unserving node is shown as `contained`. It is unpaid, receives no new pieces, and its pieces are not healthy. It recovers after 20
served intervals in a row, and is never disqualified for its service. Each relapse doubles the shortest time for which it stays
unserving, up to 7 hours. A node that has no piece left cannot be tested, so its intervals count as served.

Both scores are also kept for real reads alone. So a node gains nothing by recognizing piece challenges and serving only those. A third sum has the
[first challenges](shared-lines.md#first-challenges) of each series of slow ones.
The control leader replicates changed scores, relapse penalties and challenge times after each interval, so a new leader continues from them.

### Load

No single read has a minimum rate, since many readers may share a node's link. A node is **loaded** while the real reads of all witnesses
together receive at least `service.minimum_rate` from it. Its timeouts and "busy" answers then do not count, unless the gateways receive
nothing at all. After an excused read, the node gets a piece challenge as soon as its load ends. While the load lasts, an excused piece
challenge is repeated after an hour. Load never excuses an error or a wrong byte.

Programs that use the Go client directly, and `nimbara admin verify`, report nothing, so their load excuses nothing. Instead the node
keeps a rate for the witnesses ahead of them.

### Comparing witnesses

| Observation | Effect |
|---|---|
| Over 60% of the online nodes fail a witness | Its reads do not count, unless [cross-checks](mass-failure.md#timeouts) confirm them |
| Over 60% of a region fail a witness, while another of its kind reaches that region | Its reads in that region do not count |
| A witness loses some of its reads at all nodes | Twice that fraction is tolerated in addition |
| A node fails only one of several gateways, or of several workers | It does not become unserving |

In the first two cases only timeouts, failed connections and "busy" count. An error or a wrong byte counts against the witness only
while no node serves it anything, as with a wrong order key or clock. In both cases an alert names the witness, and the other workers take over a worker's audits. The witness keeps reading one share
from each region, and is trusted again within about 2 minutes of its route returning.

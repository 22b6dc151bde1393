# The coverage floor, judged by simulation

**Decision.** Each node gets a minimum number of challenges a day, because uniform sampling of segments misses small nodes. This entry
chose 1,500. [Audit verdicts](audit-verdicts.md#the-rate-of-challenges) supersedes that with 4,500.

## Problem

The one-node test in `internal/coordinator/audit/schedule` draws pieces uniformly, and said that a floor of 1,000 challenges a day meets every
target (18.9 h for 1% of 1,000 pieces). It has no piece sizes, no planner and no node that goes offline. `nimbara-lab simulate` has
those. All figures here are simulated: seed 1, p99 of 1,000 trials, which rests on 10 trials and so varies by 10% to 25% between
rows that should be equal.

## With sizes, the new node missed its target

Half of the draws are by bytes. A node that lacks 10 pieces, most of them small by chance, is then found at little more than half
the rate, and its sixth failure can come after the first has left the 24-hour window.

| Time to suspension | Target | 1,000 a day | 1,500 a day | 2,000 a day |
|---|---|---|---|---|
| New node, 1% random / oldest / newest | 24 h | **24.3 / 30.9 / 24.8 h** | 17.4 / 20.1 / 17.2 h | 12.3 / 15.2 / 13.0 h |
| Average node, 1% | 24 h | 10.7 h | 7.4 h | 5.7 h |
| Goes offline, 10%, slowest node | 3 h | **3.4 h** | 2.8 h | **3.4 h** |
| Goes offline, 1%, slowest node | 24 h | **28.3 h** | 22.0 h | **24.5 h** |
| Traffic, mean / worst 10 s | 10 MB/s | 1.7 / 3.5 MB/s | 2.4 / 4.1 MB/s | 3.0 / 4.6 MB/s |
| Honest nodes: highest score, suspensions | | 8.5, 0 | 8.4, 0 | not run |

The default is now 1,500: one number, for 37% more audit traffic, in a budget that is still three quarters unused. A higher floor
for small nodes only would cost less, but adds a rule; it was not built.

The rows of the node that goes offline are not monotonic, so meeting them at 1,500 is partly luck. The likely cause, not isolated:
more challenges per absence become debts, and each one for a missing piece starts another absence. That cheater also chooses how
long it stays away (10 minutes here), and so its own time to suspension. The figure that it cannot stretch is the time for which it
is paid: 46 minutes at 10% and 15 hours at 1%. The first version reported the time until the first overdue debt instead, which was
wrong in both directions: being offline already stops pay, and pay resumes when a debt closes as a failure.

## Misses that remain

A node that dropped everything and stalls is suspended after 24 h; one that goes offline instead is not suspended within the 4 days
of a trial. The target is 15 minutes. Neither ever passes a challenge, so the rule about withheld pieces cannot fire, and they look
exactly like a hung disk and a crash loop. Failing such debts at `containment.overdue` would meet the target for the stall, and give
audit failures to every honest node whose disk hangs for 10 minutes. They are paid for 11 and 4 minutes, and their pieces are then
unhealthy as under a suspension, so the policy stays.

Not in the table: a node that drops only its smallest 1%. It frees about 0.001% of its disk.

## Naive sampling

With all 10 MB/s it beats the floor on the large node (35 min against 8 h at 1%), equals it on the average one at four times the
traffic, and needs 9 days at 10% and over a year at 1% for the new one. The floor exists for small nodes.
`audit.stripes_per_minute` spends spare budget in the naive way.

## Making it fast enough

20,000 node-years are 12 billion challenges. A pass by a node with no score and no debt changes nothing that a verdict reads, so the
clock jumps to the next failure or outage; the 255 escalated challenges after each failure, and the retries of each outage, run
through the planner. Each trial has its own planner, because in a fleet of cheaters the three witness draws per round would all land
on cheaters and flatter the result. The sampler is measured once instead of being rerun before each of about 10^8 draws.

Real cluster (160 nodes, shared and loaded machine, one run): 12 nodes that dropped 10% were suspended after 28, 31, 40, 43, 55, 64,
65, 69, 72, 84, 90 and 136 challenges. The model gives a median of 59, with 21 and 136 as the 1st and 99th percentiles. Stalling
and going offline were not compared with a real cluster.

## At 4,500 challenges a day

A **cheater** is a node that drops pieces. The table has the time from that loss to its suspension, as the 99th percentile of
1,000 simulated trials. The large node holds 0.1% of all
pieces (7.2 million), the average one 360,000 and the new one 1,000. **Naive** sampling spends all of 10 MB/s on uniformly drawn
segments and applies the same verdict.

| Dropped | When asked for a missing piece | Target | Large | Average | New | Naive: large, average, new |
|---|---|---|---|---|---|---|
| 100% | says "not found" | 1 min | under 1 min | under 1 min | under 1 min | under 1 min, 4 min, 13 h |
| 10% | says "not found" | 20 min | 15 min | 17 min | 14 min | 2 min, 36 min, 9 days |
| 1% | says "not found" | 7 h | 3.1 h | 3.0 h | 5.8 h | 33 min, 11 h, over a year |
| 1%, the largest | says "not found" | 7 h | 1.7 h | 1.8 h | 1.8 h | 31 min, 11 h, over a year |
| 1%, the oldest | says "not found" | 7 h | 3.1 h | 3.0 h | 6.0 h | 34 min, 11 h, over a year |
| 1%, the newest | says "not found" | 7 h | 3.2 h | 2.9 h | 5.8 h | 33 min, 11 h, over a year |
| 100% | stalls | 1 min | **24 h** | **24 h** | **24 h** | |
| 10% | stalls | 20 min | **26 min** | **27 min** | **24 min** | |
| 1% | stalls | 7 h | 3.1 h | 3.0 h | 3.2 h | |
| 100% | goes offline for 10 min | 1 min | **over 4 days** | **over 4 days** | **over 4 days** | |
| 10% | goes offline for 10 min | 20 min | **2.9 h** | **3.0 h** | **2.3 h** | |
| 1% | goes offline for 10 min | 7 h | **22 h** | **21 h** | **12 h** | |

The bold figures miss the target. A node that does not answer cannot be told from an honest one with a hung disk or an outage, so
its verdict waits for a deadline. It is unpaid and its pieces are not healthy for most of that time. Whatever it answers, it is paid
for at most 11 minutes after dropping everything, 24 minutes after dropping 10%, and 6 hours after dropping 1%.

A node that keeps its pieces but leaves reads unserved becomes unserving. These are the 99th percentiles:

| The node serves | After it fails one real read (target: 15 min) | With no real read (target: 12 h) |
|---|---|---|
| Only audits | 3 min | 9.9 h |
| At 50 kB/s | 7 min | 10.1 h |
| Only workers | 3 min | 10.0 h |
| Only retries | 3 min | 4 min |
| For 8 s in every 28 | 6 min | 7 min |

Audit traffic is 8.6 MB/s when nobody reads and 200 nodes start to cheat at once. Its worst 10 s average 10.6 MB/s, since unused
budget accumulates for a few seconds. In 20,000 node-years, honest nodes with 0.01% bit rot and 97% uptime had 2 million outages and
3.6 million failed challenges. None was suspended or disqualified, and the highest score was 9.1 of the 25 that suspend.

That run has no links. In 16 node-years on links of 1 and 4 Mbit/s, with 1,900 outages and 6,000 overloads, no honest node became unserving.

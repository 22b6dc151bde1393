# Audit scheduling and verdicts

**Decision.** Every node is challenged at a minimum rate, whatever its size, with pieces that the shards' scans sample. A sequential
score and two rules on the failed fraction suspend it. The rate is [now 4,500 a day](audit-verdicts.md#the-rate-of-challenges), and
[service is scored separately](service-score.md).

## Problem

Suspend a node that dropped 100%, 10% or 1% of its pieces within 15 minutes, 3 hours or 24 hours (p99), whether it holds 1,000
pieces or millions, within 10 MB/s, and never an honest node with 0.01% bit rot. Sampling segments uniformly challenges a node in
proportion to its size: at 2,000 shares a second, a node with 1,000 of 7.2 billion pieces is asked once an hour.

Detection times below come from `TestCheatersAreDetectedWithinTheTargets`: one always-online node, the production `reputation` and
`schedule` code, uniform draws, 1,000 trials, each cut off at twice its target. It models neither sample staleness nor the budget.

## Coverage

Each node has a timer: a challenge at 0.8 to 1.0 of 86.4 s after its previous one, stripe audits included. Exponential gaps were
rejected because half of all days would then fall below the floor of 1,000. Predictable timing gives nothing away, since being
offline at that moment is a debt. 20,000 nodes x 1,111 a day, plus one stripe a second, is 337 challenges or 1.7 MB/s at 5 KiB each.
Planning one round over 20,000 nodes takes 0.5 ms, so a heap was not worth having.

The figures in this file are for a floor of 1,000. It was later raised to 1,500: see [detection-simulation.md](detection-simulation.md).

## The sequential test alone misses small nodes

A failed piece is marked lost and leaves the sample; otherwise one rotted piece of 1,000 would be failed daily. But then a node
that dropped 1% of 1,000 pieces can fail only 10 times, and 10 x 2.3 is below the limit of 25. The rule of 3 pieces and 10% does not
apply either.

| 1% dropped, p99 | Score and the 10% rule | Plus 6 pieces and 0.5% within 24 h |
|---|---|---|
| 1,000 pieces | not within 48 h (also the median) | 18.9 h |
| 5,000 pieces | not within 48 h | 12.6 h |
| 360,000 pieces | 12.1 h | 12.1 h |

The added rule is about the population, so it holds however the pieces were found, and it also counts failures of reported pieces.
With 0.01% rot, the worst case is 1,200 pieces, of which 6 are rotted with a probability of 4e-9 (computed). 5 pieces would give 2e-7.
The denominator is the largest count at any of the failures or at the start of an exit, so that a node does not violate the rule by shrinking.

At 100% loss the p99 is 95 s, and at 10% it is 63 min. Nearly all of that is the wait for the first failure.

A weakness that remains: half of the draws are by count and half by bytes, and they share one score. A node that drops 1% by one
measure and almost nothing by the other shows 0.5%, close to the break-even of 0.39%, and takes days.

The score is an integer in millionths. Go may fuse floating-point operations on some architectures, and replicas must agree.

## Samples

Options for drawing a uniform piece of one node without a node-to-segment index:

- Seek to a random row and scan to the node's next piece: biased by gap length, and 90,000 rows for a small node. Not built.
- A reservoir per node: needs a counter update and a random skip for each of 80 slots. Not built.
- Two random levels per row, compared with two threshold bytes per node (40 KB, so it stays in cache). Chosen.

`BenchmarkScan`, 5.6 million rows on 20,000 nodes, on a shared and loaded machine:

| Variant | ns per row |
|---|---|
| Thresholds start at 0 | 259 (machine quieter) |
| One branch per slot instead of two | 421 and 456 (load average near 70; no gain could be shown) |
| Thresholds start one level below the previous scan's | 103 and 99 (same load) |

The guess that the 80 comparisons dominate was wrong: insertions and their cache misses did. A scan samples at most once in half
a coverage interval. A chi-squared test over ten ranges of rows checks both weightings, with equal, growing and very uneven sizes.

Samples stay on the shard leaders. Sending them to the control leader would be about 200 MB per refresh, so it takes only the
checker's per-node totals (to choose a shard in proportion) and asks that shard to draw. A node with a score above zero gets
512 entries per shard instead of 32, because repeated passes of the same few pieces would drain its score.

## A bug that only real processes showed

On a new local cluster, three nodes that had dropped half their pieces were suspended after 42 to 56 s. The control leader had
read the coverage interval before the development settings were applied, and slept 43 s before fetching piece counts again. With the
interval evaluated every second, the same run took 3 to 9 s.

## Cost of a stripe audit

Verifying 80 shares of 4 KiB and locating errors takes 0.41 ms. `nimbara-lab load --nodes 100 --operation audit --size 1MiB` used
14.7 ms of CPU per audit (3.8 ms in the auditor, 10.4 ms in the nodes, 0.4 ms in the coordinators), in one run at a load average of 65 on
32 cores. The target is 12 ms, and it has not been measured on a quiet machine. Scheduled audits at 50 a second on 140 nodes, at a
load average of 100, used 6.4 ms in the worker, 1.9 ms in the coordinators and 16 ms in the nodes.

## When challenges are sent

| When | Challenges |
|---|---|
| Always | At least 4,500 a day for every node with a piece. Half of the pieces are drawn by count, and half by size |
| Once a second | A **stripe audit** challenges every holder of one segment. If its uploader stored pieces that do not belong together, the segment is flagged and no node is blamed |
| After a failure | One a second, until the node has passed 255 more |
| After a download or a repair could not read a piece | One for that piece, even if that repair has replaced it, and 64 random ones |
| When a node requests an exit | 64, of which 16 are sent before the exit starts |

## Stripe audits

At `audit.stripes_per_minute`, a worker challenges all holders of a random segment for the same stripe, and uses the code's redundancy to locate wrong shares.
Only the Merkle proof fails a node, because a colluding majority could present another codeword. If shares with valid proofs are not one codeword, the segment is
flagged as inconsistent.

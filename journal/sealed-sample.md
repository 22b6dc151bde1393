# One sealed sample decides a verdict

## Problem

Detection was sound, but the step after it produced eleven bugs, several from the previous one's fix: fleet-2, verdicts-1 and -2, backlog-3 and -4,
denominators-1 to -5 and closure-1. A node [destroyed 484 of 500 pieces and exited](bugs/denominators-4-pending-exit-audit-hides-losses.md), while
one with [0.15% corrupt pieces](bugs/backlog-3-exit-inflates-failed-fraction.md) was disqualified.

The verdict repeated the node's failed challenges. The node chose that list by failing on purpose, withdrawals and evictions deleted from it, and an exit
shrank the pieces from which it was drawn.

## Decision

Scores only suspend. The entry that suspends a node or starts its exit also requests a sample of 1,024 distinct pieces, half by count and half by bytes.
The node learns it after `reputation.disqualify_delay`, or after its last piece has moved. The verdict is a function of which challenges have a proof.

## Drawing it before any piece moves

| Option | Result |
|---|---|
| Draw from the samples that routine challenges use | Rejected by reading. They hold about 750 pieces per weighting, omit the last minute's uploads, and draw with replacement, so one corrupt piece of 500 would count twice |
| Delay the exit until a draw is stored | Not built. `drain` would show no effect for a scan period, up to 17 minutes at a billion segments by calculation, and a suspension cannot wait at all |
| An observer of the checker's scan | Built first. The first scan that sees a suspension or an exit is the one that queues its work, so its snapshot precedes that work. No scan is added, and nothing waits |
| **That observer, and a fact that stops the moves** | Chosen. `fleet.AwaitsSample` holds while an exit has no stored, undisclosed sample |

The observer alone left a gap. A shard's part is only in memory until every shard has drawn, so after a failover the new leader drew from what remained. On a local cluster
an exit moves 1,774 pieces in 2 s, which could leave nothing. The fact had been rejected because all 16 bits of `fleet.Facts` were used. That was wrong: only shards store 16
bits, and no apply of theirs needs this one.

The moves now start a scan period later, and none starts while a shard has no leader. Repairs that a segment's health requires never wait. They replace an awaiting node's
slots last, and only pieces that they replace just before a failover can be missing from a draw.

`BenchmarkSampleDraw` (200,000 rows, 20,000 nodes, one run on a shared machine) takes 236 ns a row for one sample, including the decoding of the holders
that the scan does anyway. For 3,000 samples it takes 2,071 ns and allocates 21 MB. Each request costs one such scan of each shard.

An even part of 8 pieces from each shard would need no second call. It was rejected because all segments of an object are in one shard, so a few large
objects would give a sample of a few dozen. Shards keep up to 1,024 candidates, and fall to 8 when many nodes exit at once.

## Storing it

A sample has about 75 kB, in 16 rows of the control store that are not loaded into memory. Only the batch of 64 that the node is being asked is in its record.
The leader seals and discloses at most 32 samples a second, and the challenges share the audit budget. By calculation, 3,000 exits store 225 MB until
they end, and their 15 GB of challenges take about an hour at the default budget. No run with 3,000 exiting processes was made.

## The limit

`go test ./internal/lab/simulate/detection -run None -bench SampleLimits -benchtime 5000x` runs the production rules. The table has the percentage of 5,000
nodes that are disqualified, by the number of unproven challenges that is tolerated. The exits are so fast that only the sample challenges the node. The other
nodes run for 4 days, and can be suspended repeatedly.

| Node | Loss | 4 | 5 | **6** | 7 | 8 |
|---|---|---|---|---|---|---|
| Exit of 360,000 pieces | 0.1% | 0.32 | 0.04 | **0** | 0 | 0 |
| | 0.15% | 1.7 | 0.52 | **0.10** | 0.02 | 0.02 |
| | 0.39% | 37 | 22 | **11** | 4.6 | 1.9 |
| | 1% | 98 | 94 | **88** | 79 | 69 |
| | 2% | 100 | 100 | **99.92** | 99.98 | 99.74 |
| Exit of 4,000 pieces | 0.15% | 0.24 | 0.02 | **0** | 0 | 0 |
| | 1% | 96 | 90 | **81** | 68 | 53 |
| 360,000 pieces | 1% | 100 | 100 | **99.9** | 99.8 | 99.1 |
| 10,000 pieces | 1% | 99.9 | 99.5 | **97.3** | 89.6 | 77.9 |

Six is the highest limit that catches a loss of 1% in both exits more often than the old rules did in an exit of an hour, 74 times in 100. It is also the lowest that
never disqualifies the node of backlog-3, with 6 corrupt pieces of 4,000.

`nimbara-lab simulate --days 2 --sample 2000` gives the same times to suspension, paid times and service results as ad2f78fe, with 1,000 trials and one seed.

The old recheck disqualified every suspended node that really lacked its failed pieces. Now some that lack 1% pass once. Their score is then only halved,
so their challenges stay escalated, and they are soon suspended again.

## On separate processes

One run, with 112 nodes, 128 shards and the timeouts of `dev up` on four cores. Each node held about 1,780 pieces.

| Case | Result |
|---|---|
| An honest exit | Exited after 8 s, with 1,024 more passed challenges |
| A node that drops 3% after its last move | Disqualified 11 s later, which includes the delay of 10 s |
| A drain of 16 nodes | All exited after 11 s |
| All coordinators killed 0.6, 1.1 or 1.6 s after a request | Each node was still asked for 1,024 pieces |

## What the sample alone gets wrong

| Case | Rule |
|---|---|
| A small node's missing pieces are all marked lost before the draw, which omits lost slots | The failures of the last 24 hours are repeated too. Those that stay unproven count toward the estimated loss and the piece rules. Proving a deliberate failure changes neither |
| Repair has replaced nearly all pieces of an unresponsive node before its suspension | A suspended node must also prove over half of its challenges |
| A suspension discloses the sample in the middle of an exit | Its moves [stop](bugs/samples-1-exit-moves-behind-disclosed-sample.md), and passing it requests another. The pieces that have moved by then count as intact |
| A disk is unmounted when the exit ends | A failed sample first suspends. Its unproven challenges are repeated until the delay ends, which helps only a node that has the shares |
| A disk hangs for a few minutes during the verdict | Timeouts [count only after 10 minutes online](bugs/samples-2-short-hang-at-verdict-disqualifies.md), summed over all batches |
| An exit started before the upgrade or a restore | Its sample is marked late, and leaves a failing node to the operator. A node's request is refused until the upgrade has ended |

A suspended node gets no new challenges any more. They existed only because it knew its recheck, and they marked 4,500 slots a day lost on a disk that was
merely unmounted, of which a recheck cleared at most 640.

## Not done

Keeping a node contained while a timeout is withdrawable would stop repair from storing that piece on it again. It would also deny it uploads for a day
because of one hung sector, and needs a timer to end. The proof of a twice replaced slot is [accepted instead](bugs/backlog-4-proof-rejected-after-two-replacements.md).

A sampled challenge that fails marks no slot lost. The node is suspended or has no slots, and routine challenges find up to 6 such pieces of a reinstated one.

## The rules in detail

- An exit moves pieces only while it has a sample that is still secret, but repair does not wait.
- A suspended node is also asked for its sample once it has withdrawn the failures that suspended it. Every node is asked again for its recent failures.
- It fails if over 6 challenges stay unproven and indicate a loss above 0.6%, or if the unproven pieces reach the percentages that suspend a node. A suspended node
  must also prove over half of its challenges.
- Timeouts count only after the node has been online without answering for a total of 10 minutes, the longer of `containment.overdue` and `node.offline_timeout`.

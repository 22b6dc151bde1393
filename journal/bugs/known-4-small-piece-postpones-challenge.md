# known-4: a slow node that nobody reads can stay healthy for 20 hours

A model found it in the simulation: a node that delivers 50 kB/s was still healthy after 12 hours.

**Cause.** A small piece arrives within the response timeout at any rate, and postponed the next challenge by 10 hours. Failed challenges
were also charged as whole pieces.

**Fix.** The delay is proportional to the size of the served piece, and unused bytes return to the budget. [Stalled reads
count](audit-4-stalled-reads-never-count.md) wherever customers read.

**Test.** `TestManySelectiveNodesAreFoundAndRecover` showed it once other changes had altered its random draws.

**Cost.** None.

## Nodes that nobody reads

Such a node was found only by its routine challenge, every 10 hours, although a small or busy fleet left the budget of 3 MB/s unused.

**Fix.** A node without a large read for 60 intervals gets a *range challenge*. Those come last, use only the upper half of the accumulated
budget, and do not postpone the whole piece. In one simulation of each size, 20 unread nodes stalled everything but shares:

| Unread nodes | Median time to unserving | Longest | Challenge traffic |
|---|---|---|---|
| 84 | 6 min | 10 min | 0.04 MB/s |
| 2,000 | 6 min | 10 min | 1.2 MB/s |
| 5,000 | 5 min | 10 min | 2.9 MB/s |
| 20,000 | 66 min | 4.4 h | 3.0 MB/s |

**Test.** `TestUnreadNodeThatStallsLargeReadsLosesHealthInMinutes`.

**Cost.** An unread node sends about 40 MB more a day. The simulated audit traffic of 20,000 unread nodes is 9.5 MB/s instead of 8.9.

## Nodes that stall only whole pieces

A node that serves single ranges and stalls whole pieces still takes up to 10 hours, whatever budget is unused.

**Failed attempt.** A range challenge read the whole piece if the due ranges left credit. In one simulation of each size, 20 nodes cheated so:

| Unread nodes | Median time to unserving (before) | Longest (before) | Challenge traffic (before) |
|---|---|---|---|
| 84 | 7 min (3.6 h) | 11 min (7.9 h) | 0.7 MB/s (0.05) |
| 400 | 6 min (3.2 h) | 15 min (8.4 h) | 2.7 MB/s (0.2) |
| 2,000 | 29 min (3.2 h) | 63 min (8.5 h) | 3.0 MB/s (1.2) |
| 5,000 | 3.0 h (3.0 h) | 8.6 h (8.6 h) | 3.0 MB/s (2.9) |

Nodes that stall ranges were still found within 10 minutes. No honest slow node became unserving in 480 simulated node-days.
On separate processes with intervals of 1 s, all 6 cheaters among 35 nodes were unserving within 133 s, and no other node. Without the change, 1 was
after 200 s.

It was undone, because it [cost honest nodes their pay](probes-1-spare-challenges-fill-idle-link.md) on real links.
Requiring credit for the whole piece passed the simulation and found no real cheater. A short interval or a small budget never accumulates that much.

**Fix.** A *spare challenge* reads a whole piece from a node that has had none, and no large real read, for 60 intervals. It comes after the range challenges, and both
roles share its timer. Each reporter runs one at a time, and none while it is congested, which removes the cause of probes-1. The node has since learned to
[yield to a challenge](probes-2-go-clients-make-slow-node-unpaid.md). In one simulation of each size, with two gateways, two workers and 20 cheaters:

| Unread nodes | Stalls whole pieces: median; longest (before) | Stalls ranges too (before) | Challenge traffic (before) |
|---|---|---|---|
| 84 | 7; 11 min (186; 445) | 6; 10 min (4; 8) | 0.37 MB/s (0.05) |
| 400 | 6; 11 min (198; 476) | 6; 10 min (5; 10) | 1.75 MB/s (0.23) |
| 2,000 | 18; 42 min (195; 478) | 5; 8 min (5; 10) | 2.77 MB/s (1.18) |
| 5,000 | 188; 440 min (149; 486) | 6; 10 min (5; 10) | 2.99 MB/s (2.92) |

`nimbara-lab simulate --days 2 --sample 2000 --trials 200` finds the unread node that trickles after 43 minutes instead of 9.9 hours. The other times are
equal [within their noise](shared-lines-3-challenges-of-one-subnet-collide.md#failing-nodes-of-one-subnet-delayed-each-others-verdicts). On separate processes with intervals of 1 s, one slow node of 40 was unserving after 78 s, and without the fix not within 400 s (one run each).

From feature version 5, the checkpoint also has the sum of [first challenges](../shared-lines.md#first-challenges), which a new control leader used to reset.

**Tests.** `TestUnreadNodeThatStallsOnlyWholePiecesLosesHealthInMinutes` and `TestCheckpointKeepsScoresAndRecurrencePenalties`.

**Cost.** An unread node of a small fleet sends about 370 MB a day instead of 40. Six honest nodes of different subnets on a line of 110 kB/s got a verdict in 456 of 1,000 simulated
trials instead of 468.

**What remains.** A whole piece from 20,000 nodes to both roles every 15 minutes would need about 100 MB/s, ten times `audit.bandwidth_limit`.
`TestOneOfManyUnreadNodesThatStallsOnlyWholePiecesLosesHealthInMinutes` is the expected failure.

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

**What remains.** A node that serves single ranges and stalls whole pieces still takes 10 hours. A whole piece from 20,000 nodes to both
roles every 15 minutes would need about 100 MB/s, ten times `audit.bandwidth_limit`.
`TestUnreadNodeThatStallsOnlyWholePiecesLosesHealthInMinutes` is the expected failure.

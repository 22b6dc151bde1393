# The load after a failover

**Decision.** Scans pause while requests wait for a processor, down to a tenth of their speed. A new leader repeats no work that the
shard has recorded, and the shards of a process share one node table. No survivor is demoted for its delay in the first 20 s.
A kill now causes no refusal, but the p99 of two survivors of three is far above the target of 50 ms.
[Sizing](../docs/sizing.md) has the results, and [Failover](failover.md) the elections.

## Problem

With three 8-core coordinators at 16,000 operations a second, a kill caused 27 to 43% refusals; two of five caused 22%.
The survivors had enough capacity 50 s later. [Their profiles](coordinator-scale.md#why-a-kill-overloads-the-survivors) showed
bucket listings, first scans and handshakes.

## Changes

Shares are of a coordinator's CPU time, from profiles on different machines. No change was timed by itself.

| Cost | Change | Gain |
|---|---|---|
| Each term listed the shard's buckets | The shard stores the incarnation that it has reconciled | 30% after a kill, to nothing |
| First scans took 6 of 8 processors | `processlimit.Yielder` reads the runtime's count of runnable goroutines every 512 rows | See below |
| Topology polls built the status of all groups | They read only leaders and terms | 5% to 0.6% at saturation |
| Each of 128 shards had a table of all nodes, and derived the placement rules at each epoch | Equal tables are shared, and the rules are derived once | About 290 MB of heap, by calculation |
| Audit samples were sized for 16 shards | 16 entries a node and shard instead of 32 | Half of their memory |
| First scans sampled from threshold 0 | They start from another shard's thresholds | Samples fell from 35% to 18% of the scans after a kill |

Samples of 8 entries failed the test of the distribution: draws by bytes favored large pieces.

| Way to give requests priority | Judgement (by analysis) |
|---|---|
| One first scan at a time | It still takes a core from a saturated survivor, and slows the queue of an idle one |
| A lower `nice` value for the scan's thread | A descheduled thread keeps its Go processor, and may hold a lock of the block cache |
| Pause while the gate has waiters | They appear only at 1,024 concurrent requests, when the latency is already 100 ms |
| **Pause while more goroutines can run than there are processors** | Chosen. It also covers repair commits and handshakes, and needs no setting |

## Measurements

Three machines of 8 cores, 22.5 million segments, 16,000 operations a second, the control leader killed. The runs lasted 25 or 30 s.
Later builds also have [a cheaper request path](coordinator-cost.md). Simulated nodes do not return to a restarted coordinator, so
the killed one had 6,667 node connections in the first run of becfe97, and 2,260 to 3,714 in its later ones.

| Build | Refused | p99 | Longest upload |
|---|---|---|---|
| 8a77e2f, on other machines | 27 to 43% | 3.9 to 4.3 s | 5.3 to 6.8 s |
| No listing; scans keep a fifth of their speed | none | 2.6 s | 2.9 s |
| And shared tables and thresholds | **7%** | 4.0 s | 4.5 s |
| A tenth, and `GOMAXPROCS=14` | none | 0.39 s | 0.59 s |
| becfe97 | none | 0.40, 0.89, 1.37 s | 0.65, 1.13, 1.93 s |
| becfe97 with `GOMAXPROCS=12`, alternating with the row above | none | 0.33, 0.94, 0.61 s | 0.59, 1.36, 1.00 s |

A saturated process used 5.0 to 5.2 cores, while its machine had 1.3 to 1.5 idle. With 12 processors it used 5.3 to 5.8. The gain in
latency is within the noise, and more processors would be throttled under a container's quota, so the default is unchanged.

**Why 50 ms is missed.** In the 10 s after a kill, calls take 43% of the survivors' CPU time, scans 21%, apply 9%, gRPC 7%, Raft 5% and
handshakes 3%. Without any failover work, two coordinators need about 4 of the 5 cores that they get, and had a p99 of 42 to 186 ms
from second to second. Three had 55 ms. A garbage collection marks 4 million objects in about 0.3 s and takes 1.2 CPU-seconds,
which is the spare capacity of a whole second. So the floor on these machines is above the target even without a kill.

**The stall itself.** In one kill, the peers saw their connections reset 0.40 s after the signal, and elections followed within 0.1 s.
The kernel first frees the process's memory, and has 6,700 sockets to close. With 1,740 sockets among twelve coordinators, the
longest upload took 0.25 s. Longer uploads in small clusters are mostly a backlog that builds some seconds later.

Handshakes were not changed. Nodes already reconnect over one heartbeat interval, and pacing the listener would delay gateways too.

## A demotion after the kill

With 20,000 real nodes and five 4-core coordinators, a busy survivor judged itself [unfit](fitness-to-lead.md) for a slow network
5 s after a kill. The other three then scanned its 32 shards too. That symptom is now ignored for 20 s after all members have lost
the same peer. This was tested only in the simulation.

## Balance

Leaders are [balanced by requests](fitness-to-lead.md#balance). Under Zipf downloads, five coordinators made three transfers in the first
30 s and none in the next 9.5 minutes. They led 24 to 27 groups, and the busiest had the fewest. Its request count was 6% above the mean.

## Scans and the ranked queue

Scans of 90 million segments are **not** faster: 544,000 rows per CPU-second against about 510,000. With 23,000 rows a shard, one run
reached 335,000 against 142,000 to 232,000. I expected audit samples to explain the gap to a299222, but that holds only for small shards.

| Part of a scan | Share |
|---|---|
| Pebble's iterator, with block reads, allocation and the cache, and the validation of records | 50% |
| Decoding holders, and counting health and usage | 38% |
| Audit samples | 12% |

So iterators bound a scan at 1.1 million rows per CPU-second on these machines, below the 1.54 million of the
[removed table scan](scan-versus-reverse-index.md#back-to-iterators).

The ranked queue took 18.2 s against the target of 15. Detection takes 6 s. Scans then get 3.1 cores of a machine beside the traffic,
so one pass takes about 4.8 s on the average machine: a floor of 11 s. I attribute the rest to outdated scans that are still running
at the last detection, and to the slowest machine, which needed twice the CPU time of the fastest for the same scans.

**Reverted:** commit 779b35b started a long scan only when no further node was found offline. On one shared machine with 8.4 million
segments in 12 shards and no traffic, alternating:

| | Scans during the detection | Waiting |
|---|---|---|
| From the last offline node to the queue | 3.2, 4.3, 5.5 s | 3.0, 5.4, 4.2 s |
| CPU-seconds | 48, 54, 56 | 20, 26, 26 |
| Injured segments that were queued by then | all | 95 to 97% |

It also delayed the first repairs by 6 s. Not tried: omitting the usage counters, a tenth of a scan, since exits depend on them.

## Failed measurements

- After a restart of all coordinators at once, the 4-core machine of the simulated nodes could not reconnect them in time.
  Thousands went offline during that kill, which refused 8%. It is not in the table.
- A second regional loss on twelve machines was invalid, because the nodes of the first had not come back online.

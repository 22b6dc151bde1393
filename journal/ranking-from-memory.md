# Ranking from memory

**Decision.** Every replica keeps the holders of the tenth of its segments with the lowest health (`healthTable`). After a change of the fleet, and at the start of a term, the leader
queues the affected rows, those with the fewest healthy holders first. The full scan stays behind it.

## The problem

A scan queued segments in the order of their IDs, so the lowest health was known only at its end: 12 s after detection at 90 million segments. A new leader began with an empty queue. A loss
of under 1% of the nodes waited for the periodic scan, which is up to 51 minutes at a billion segments.

## Options

| Structure | Bytes per segment and replica | Verdict |
|---|---|---|
| All holders in memory | 257 | 24 GB on each of 32 coordinators |
| Posting lists from node to segment | 161 | Exact for any loss, but 15 GB, and each write changes 80 lists |
| A reverse index in the store | | [Rejected earlier](scan-versus-reverse-index.md) for its writes |
| The lowest tenth, on the leader only | 10 | A new leader would have nothing, and a lost region may take a data centre with it |
| The lowest tenth, on every replica | 31 | Chosen |

The first two figures are from prototypes. Which tenth? We simulated 8 million segments with a health of 52 to 80 on seven regions, at most 20 pieces in each. The cells are the share of the
segments that the table has.

| Order of the table | Lowest omitted health | One region lost: health up to 36; urgent | Two regions: up to 27; urgent | 15% at random: up to 36; urgent |
|---|---|---|---|---|
| Health | 54 | 91%; 83% | 82%; 38% | 91%; 83% |
| Health without the largest region | 52 | 100%; 100% | 99%; 35% | 78%; 71% |
| Health without two regions | 52 | 100%; 99% | 100%; 33% | 66%; 59% |

An order by survival is exact for one region. But it omits segments at the threshold, so the loss of any single node would need a scan, and the real region cap of 14 leaves it less to gain. Health won.

## What is exact

Each row equals its record, because apply passes every write and deletion to the table, and a restart or a snapshot empties it. A scan refills it in place, and skips the segments that were written
since it began. A follower opens its view under the apply mutex, since the table learns of an entry before the store does.

The table knows a bound on the health of all that it omits. One lost node costs a segment at most one piece, so the leader scans at once when more nodes are lost than the bound exceeds the threshold. No
injured segment therefore waits for the periodic scan. Outages within the grace do not count: a large fleet always has more of them than that margin, and it would scan for ever. They matter only for urgency,
which is at least 12 pieces from a safe segment, so the rule of 1% of the nodes covers them. Background repair of omitted segments still waits for the period.

After a large loss, omitted segments are overtaken for one scan. That scan queues by the newest view, not its own, or it would raise the ranks that the table has just lowered.

## What each part gains

`BenchmarkTablePass` has the table of a shard of 8 million segments on 50,000 nodes. On a loaded machine:

| | Per shard |
|---|---|
| A scan, at 1,400 ns a row | 11 s |
| A pass after the loss of one node: read all holders, assess the affected rows | 77 ms |
| A pass after the loss of 15%: the same, and stop when the queue is full | 154 ms |

Assessing all 800,000 rows would take about 0.5 s, so a count of healthy holders orders them first. It decides no rank.

## Wrong guesses

- Followers first rescanned at a quarter of the leader's rate, and after each 1% of joins. That took 4% of the coordinators' CPU time under traffic, and 10% during joins. A new leader scans at once
  anyway, so they now get a sixteenth of the budget, and at most 5% of a core after large changes.
- We expected a scan that queues by the newest view to need no restart. The queue does not, but the report then took two whole scans. An outdated scan now [restarts](#the-scan-of-a-billion-rows) 1 s after the last change.
- A second, faster scan only for ranks was not built: the iterator alone is 580 of the 1,400 ns, and a store larger than the page cache would be read twice.

## Measurements

```
nimbara-lab coordinator --shards 1 --segments 8000000 --uploads 100 --downloads 300 --churn 5 --phases region_loss [--nodes 50000 --coordinators 5]
```

Each column is one run, with every process on 4 cores of a machine whose load average was 60 to 100, and the stores in memory-backed files. The loss of 15% injures 2.5 million segments. A simulated worker
asks the scheduler for leases from the last offline node on, and counts the remaining holders itself.

| | No restart | Restart after 0.5 s | Restart after 1 s, if no change is pending |
|---|---|---|---|
| Nodes | 50,000 | 50,000 | 20,000 |
| Lease of the lowest health, 38, after the last offline node, s | 0.02 | 0.01 | 0.01 |
| The same after the kill of the leader, s | 0.29 | 0.94 | 0.61 |
| Exact report of all injured segments, s | 105 | 60 | 24 |
| A scan before the loss, s | 23 | 16 | 14 |

The first row is so low because the table is ranked during the 6 s over which the nodes are found offline, and because the region cap puts many segments at the lowest health. After a sudden loss it would
be the assessor's build, a pass and the report to the scheduler, about 0.3 s by their sum. In the second column we suspect that the lagging background build looked like the end of the loss, so the one restart came too
early; the third checks for that, but also has fewer nodes. [A billion rows](../docs/sizing.md#one-billion-segments) took 0.01 and 39 s. Open: twelve tables on each of 32 coordinators.

With the default 128 shards, 3 million segments and 10,000 nodes, one run leased the lowest health after 0.04 s and had the exact report after 4.4 s. After the kill of a coordinator, the lease from one chosen
shard of it took **3.7 s**, which misses the target of 1 s. That includes about 43 elections on saturated cores, and the wait until a batch of 8 names that shard among 128 with the same lowest health. That wait was an error of the probe, which paused for 20 ms after each batch of another shard.
Without the pause, three runs with a million segments on 5 shared cores of an overloaded machine took **0.53, 0.61 and 1.16 s**. The product did not change: its floor is an election and the 0.4 s before a new leader's first report.

## The scan of a billion rows

A billion rows were ranked 99 s after the loss, and a plain scan took 61 s, at 2.6 µs of CPU time a row. **Neither was measured again after the changes below, so the target of 30 s is not shown.**

**The roofline**, by calculation. A row of about 0.5 KB is copied and checksummed in 0.08 µs. Decoding 80 slots and reading three tables for each of 66 holders takes about 3,000 instructions, or 0.25 µs.
That is 2.6 s for a shard. A store beyond the page cache needs 17 GB/s for 30 s, or 0.5 GB/s on each of 32 coordinators. The target allows 3.8 µs a row, since one goroutine scans each of 128 shards.

So one scan at 2.6 µs would meet it, if every shard had a core throughout. That run's 2,600 CPU-seconds in 61 s are 43 cores, of the 129 that scans might use. We suspect the slowest machines,
which lost up to half of their cores to the host. The time of each shard was not recorded.

| Change | Gain by itself |
|---|---|
| A scan restarts after each pause in the detection of a loss, for half an offline timeout after its first restart | One pause of 1 s used up the only restart, and the exact report then took two scans. A test shows it; whether the run above had such a pause is unknown. A rest of under 1% of the nodes still needs a second scan |
| The table finds rows through a flat hash table of 8 bytes a slot (`rowMap`) | `BenchmarkTableScan`, ns a row in three alternating runs. After a loss: 314, 309, 300 to 246, 249, 211. First scan: 301, 280, 283 to 228, 209, 170. Periodic: 132, 128, 121 to 110, 112, 95 |
| Loading the classes of all holders before counting them. Dropped | `BenchmarkObserveSegment`, medians of seven alternating runs: 906 and 881 ns, within ranges of 200 |

The second change is about 4% of a scan after a loss. On 5 shared cores, one run each with 1.4 million rows in one shard and 10,000 nodes scanned 721,000 rows per CPU-second before both changes, and 780,000 after.
The exact report took 2.5 s before and 3.9 s after; one pair does not tell that from noise. Both counts of injured segments equaled the generator's.

The rest is flat. With 50,000 nodes, `BenchmarkScan` takes 1,520 ns a row without the table: Pebble 545, counting by region 230, decoding 120, sums by node 115, samples up to 200 and the queue's map 85.
Not built: a second goroutine that iterates, which would shorten a shard's scan by up to a third but save no CPU time.

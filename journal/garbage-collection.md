# Building and delivering garbage collection filters

**Decision.** The control leader runs one cycle over all shards. Each pass builds a Bloom filter for each node, with 3% false
positives, and keeps it in a file until the node fetches it. A single false positive does not restore a trashed piece.

## Problem

90 million segments have 7.2 billion slots on 20,000 nodes. Each node needs a filter per shard every day, nodes fetch
them at their own pace, and a pass must not disturb the coordinator's other work.

## Decisions

- **The control leader drives one cycle over all shards.** With a timer per shard, 16 announcements a day would each
  make every node connect to every coordinator, and the CPU budget would need agreement between leaders. One cycle runs
  one pass at a time ([now one on each coordinator](background-work.md)) and announces once.
- **Filters wait in an unlinked file.** In memory they would take 6.6 GB across the cluster until the last node has
  fetched. The file has a checksum per filter, because one cleared bit trashes live pieces.
- **A counting scan sizes the filters**, rather than the checker's summary, which is of another snapshot. It also finds
  a malformed row before any filter is built. It is about 4% of a pass.
- **One control read per pass**, after the snapshot, instead of one per fetch. The local audit state only gets newer, so
  checking it at each fetch is as safe.
- **False positive rate 3%.** When it was chosen, a false positive restored a trashed piece, so a purge needed 8 misses in a row at the
  default retention. Expected cycles until the purge, computed, and measured size for 7.9 million pieces:

  | Rate | Cycles | Filter bytes |
  |---|---|---|
  | 10% | 13.2 | 4.7 MB |
  | 3% | 9.2 | 7.2 MB |
  | 1% | 8.4 | 9.5 MB |

- **A false positive no longer restores a trashed piece.** The table above assumed daily cycles. Hourly ones need 169 misses in a
  row. Only a restore or an override can list a trashed piece again, so each filter carries a history ID, and a match restores
  a piece only in the first filter of a history, or as the sixth in a row. The node keeps both in memory: after a restart it
  restores on a match, which keeps more data and needs no new file format. Two rules were rejected. Never restarting the
  retention would purge a relisted piece right after its second delete, while a backup lists it. Counting matches alone
  does the same to a piece that is deleted again within a few cycles. Pieces left of 1,000 after 9 days, with simulated filters:

  | Interval | Restore on each match | History ID |
  |---|---|---|
  | 10 minutes | 1,000 | 0 |
  | 1 hour | 985 | 0 |
  | 1 day | 174 | 2 |

## Cost of a pass

`BenchmarkBuildFilters` on an in-memory store. The machine was shared, at a load average of 75 to 450 on 32 cores, and
identical runs differed threefold, so these are upper bounds.

| Segments | Nodes | Time | Per piece |
|---|---|---|---|
| 100,000 | 140 | 1.3 to 4.2 s elapsed; 2.0 s CPU in the profiled run | 250 ns CPU |
| 60,000 | 20,000 | 3.0 s CPU | 630 ns CPU |

Three quarters of the time is in `bloom.Filter.Add`. With 2,000 segments, whose filters fit in the cache, a piece took
95 to 160 ns, so cache misses dominate. Runs with 500,000 segments (stopped after 30 s of CPU) and with a whole shard of
5.6 million (stopped after 6 minutes of CPU) did not finish.

Extrapolating 630 ns gives at least 76 minutes of one core for the cluster, which `gc.cpu_budget` of 0.05 turns into a
cycle every 25 hours or more. That missed the daily target. Partitioning the pieces by node before adding them brought a
piece to 70 ns, and a cycle at 90 million segments to 648 s; see [coordinator-scale.md](coordinator-scale.md).

## Tried and dropped

- **A blocked Bloom filter** (all bits of a piece in one cache line, 4% larger). Five alternating runs at 100,000
  segments gave 1.7, 2.0, 2.7, 2.7 and 2.3 s against 2.4, 1.3, 4.2, 2.7 and 2.3 s: no gain above the noise, so the wire
  format stayed. It is worth repeating on a quiet machine.
- **Refusing a fetch within 250 ms of the last.** Nodes add jitter before a fetch, so at short intervals honest nodes hit
  the limit and logged warnings. The coordinator now delays the end of the stream instead.

## Evidence that the tests can fail

With the commit deadline check removed from the node, `TestGCKeepsPiecesOfUploadsAndRepairsInProgress` failed with 5
missing pieces. `nimbara-lab damage --corrupt` was not found by the scrub, so the scrub test flips a bit in the log file.

## What protects live pieces

- A pass that fails, on a malformed row, an unknown node or a lost connection, sends nothing. The other shards are not
  affected, and the cycle is repeated within an hour.
- A filter names its cluster, and a node applies only those of the cluster in its manifest.
- The commit deadline protects uploads and repairs in progress. A piece that is not listed by its deadline never will be.
- A node gets no filter while it is suspended or has an unanswered challenge. It asks again within an hour.
- After a restore or an override, a node gets only filters that were built after its reconciliation.
- A coordinator keeps filters in a temporary file in its data directory, and checks each against a checksum before
  sending it. A restart or `gc.paused` discards them; nodes that had not fetched them wait for the next cycle.

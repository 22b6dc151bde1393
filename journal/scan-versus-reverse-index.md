# Scan against reverse index

**Current decision:** scan every record, through Pebble's iterators. The direct scan of the tables
was [removed](#back-to-iterators). The lowest tenth is also [ranked from memory](ranking-from-memory.md).

## Problem

When nodes fail, the coordinator must find the segments that they held, ranked by health. It can
scan every segment record, or keep an index from node to segment and read only the affected records.

## Measurement

`go test ./internal/coordinator/checker -run NONE -bench .` writes 500-byte records through the production
Pebble store: 20,000 nodes, 60,000 accounts, 3,000 nodes offline, data in the page cache. The scan
has 400,000 rows; the index has 50,000 rows and 80 keys for each. All figures are wall time on a
shared 32-core machine with a load average of 30 to 570, so they are upper bounds.

| Per stored segment | Scan | Reverse index |
|---|---|---|
| Write, flush included | 1.4 µs | 335 µs |
| Find and rank after the loss of 1 node | 0.7-1.3 µs | 0.5 µs |
| Find and rank after the loss of 3,000 nodes | 0.7-1.3 µs | 31.5 µs |

The index figures are from one run.

## Decision

The scan. The index makes each upload's metadata write over 200 times as expensive, on every
replica, and each repair would rewrite about 30 keys. A loss of 15% of the nodes touches every
segment, so the index is then about 25 times slower than the scan.

Wrong guess: I expected the index to win by far for a single node, which appears in 0.4% of the
rows. It won by a factor of about 2, because each of its rows costs a random point read. Audit
sampling and accounting need a full pass anyway.

## Cost of the scan

Nanoseconds a row, with the range over 2 to 6 runs. Runs that a load spike doubled are left out of
the ranges: 1,023 and 1,117 for iteration, 1,413 and 1,619 for the second version. "Aged" rows have
64 holders on average, and about a quarter of them are queued.

| Version | 80 holders | Aged |
|---|---|---|
| Iteration alone | 350-550 | 390-510 |
| 24 bytes of counters a node, a map of accounts | 1,380-1,730 | 1,690-1,850 |
| One 8-byte word a node, accounts in a paged array | 960-1,000 | 1,260-1,400 |
| Account updates applied 1,024 at a time | 740-900 | 1,100-1,280 |

The profile showed cache misses, not arithmetic: each row updates 80 random nodes and one random
account while the iterator streams blocks through the same cache. The second version changed two
things at once; in the profiles the node counters went from about 450 to 330 ns and the accounts from
about 390 to 160 ns.

These figures exclude audit sampling. With it, whole coordinators reached 0.64 to 0.76 million rows per CPU-second.

## Reading the tables directly

Without cgo, a Pebble iterator allocates every block on the Go heap and inserts it into the block cache. Only compactions and
external iterators use a buffer pool. Compression was already off.

| Option | Judgement (by analysis) |
|---|---|
| `NewExternalIter` over the live tables | Its contract requires sequence number 0, and it sees neither the memtable nor a snapshot |
| Flush, then read the tables as the snapshot | Simple, but medium shards would cause a flush every 2 s, and each fourth one a compaction |
| Map the tables | Pebble's reader copies each block anyway, and a disk error would become a signal |
| **Merge the tables, and read recently written keys from the snapshot** | Chosen. It costs each commit a copy of its keys, kept until the next flush |

A key that nobody has written since the last flush has the same value in any later set of tables, so the result equals the
snapshot's. A range deletion within the range falls back to the iterator. A model test compares both across flushes, compactions
and snapshot installations. Three mutations failed it or its companion: the order of versions, a later start of the key list, and
ignoring range deletions. Two survived, both in guards that it cannot reach. Garbage collection keeps the iterator, so that a
mistake here cannot trash a piece.

`BenchmarkScan`, 1.4 million rows of 64 holders, CPU nanoseconds a row. The machine had a load average of 40 to 90, and identical
runs differed by up to half.

| Change | Before | After |
|---|---|---|
| Tables instead of the iterator, 32 KiB blocks | 520 | 316 |
| The same with 8 KiB blocks, which point reads prefer | 618, 695 | 370 to 490 |
| 128 KiB of read-ahead, side by side | 376 to 432 | 294 to 391; 222 in a later run |
| Decode the holders once per row, with AVX-512 (profile) | 146, in two passes | 41 |
| Count only occupied slots; look for lost ones only if there is one (profile) | 250 | 138 |
| Cache the account pages (profile) | 62 | 29 |
| Select samples without branches, and inherit thresholds exactly (profile) | 224 | 166 |

Wrong guess: compacting the holders without a branch in Go gained nothing over the old loop, 66 ns at best. Nor did loading
eight slots before storing any. The cores were limited by instruction throughput, which only the vector kernel reduced.

`nimbara-lab coordinator --shards 2 --segments 2800000 --skip-faults`, 3 coordinators and 20,000 nodes, alternating, in million
rows per CPU-second: 0.53, 0.54, 0.47 before, and 1.43, 1.08, 1.30 after. Peak memory fell from 3.7 to 1.8 GB. A fourth run of the new
build reported 2.6 million and is not credible: its scans took 1.3 s, like the others. The benchmark subtracts an idle rate of about
two cores, which at this size is as large as the scans' own.

**The target of 2 million is missed** on this loaded machine. The bare iterator alone reaches only 1.4 to 1.6 million there, and
the bare table scan 2.6 to 4.5 million. One profile of 830 ns a row has no dominant part:

| Part | ns |
|---|---|
| The kernel's copy from the page cache | 175 |
| Checksums, and the copy from the read-ahead buffer | 55 |
| Pebble's block iterator and the merge | 140 |
| Validating the record and decoding its holders | 95 |
| Health and usage of 64 nodes | 140 |
| Accounts and ranking | 60 |
| Audit samples: 65 for thresholds, 70 for insertions, whose count does not grow with the shard | 165 |

Not tried: counting usage only in the scans that accounting reads, and keeping the sample thresholds in the counters' words.

## Back to iterators

The direct scan opened tables outside Pebble, so a corrupt block never reached Pebble's corruption report. The coordinator
kept leading while every scan of that shard failed. The scan also had two guards that no test reached, and copied the keys of
every commit. Commit a299222 has its code, 417 lines.

`nimbara-lab coordinator --shards 2 --segments 2800000 --nodes 4000 --skip-faults`, alternating, on a shared machine with a
load average of 25 to 49:

| | Tables (a299222) | Iterators |
|---|---|---|
| Million rows per CPU-second | 1.79, 1.73, 1.54 | 1.07, 1.03, 0.82 |
| One scan, seconds | 0.92, 0.88, 1.10 | 1.40, 1.59, 2.29 |

Iterators cost 1.7 times as much. At 90 million segments on twelve machines, the ranked queue took about 10 s from the first
node found offline, of which 3.8 s were scans. That extrapolates to 12.7 s against the target of 15 s; it was not measured at
that size. On three machines of 8 cores one pass would take about 5 s instead of 3, and the two passes that a loss needs
would miss the target by a second or two.

## The queue

The queue keeps 262,144 repairs a shard, the lowest in health. Entries are in one slice, linked by
index, so the garbage collector does not scan them. A scan marks the entries that it offers and
removes the others when it completes, which is how the queue empties when nodes return. Because an
entry can be as old as a scan, the record is read again before it is leased.

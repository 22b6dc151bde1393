# Scan against reverse index

## Problem

When nodes fail, the coordinator must find the segments that they held, ranked by health. It can
scan every segment record, or keep an index from node to segment and read only the affected records.

## Measurement

`go test ./internal/checker -run NONE -bench .` writes 500-byte records through the production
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

The target of 500 ns a row is not met. Iteration alone takes most of it on this loaded machine, and
these figures exclude audit sampling. Not yet tried: counting per-node usage only in some scans, so
that the scan after a large loss computes health alone; and a quiet machine.

## The queue

The queue keeps 262,144 repairs a shard, the lowest in health. Entries are in one slice, linked by
index, so the garbage collector does not scan them. A scan marks the entries that it offers and
removes the others when it completes, which is how the queue empties when nodes return. Because an
entry can be as old as a scan, the record is read again before it is leased.

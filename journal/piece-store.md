# The piece store

**Decision.** Pieces are in append-only logs, with an index in memory. [disk-faults.md](disk-faults.md) and
[store-identity.md](store-identity.md) have the later decisions.

## Problem

A node receives mostly kilobyte pieces, and may issue a receipt only after the piece is durable. One
upload is 80 syncs, so the cost of a sync bounds the upload rate of the whole network. A node must also
hold 10 million pieces in 64 bytes of memory each, start unaided after a power loss, and idle in 8 MiB,
because tests run thousands of nodes on one machine.

All figures are from one 32-core virtual machine (AMD EPYC, ext4 on a virtual disk) that other builds
and tests loaded at the same time. The load average is given where it was high. Compare within a table
only.

## How a piece reaches the disk

A bare program wrote 1,400-byte records, one sync each, for 1.5 s. The variants ran in turn, three
times; the table has the worst, median and best rate, and the CPU time of the median run.

| Method | 100 processes, pieces/s | CPU, µs | 1 process, pieces/s | CPU, µs |
|---|---|---|---|---|
| File per piece, with syncs of file and directory | 3,261 / 3,847 / 6,659 | 6,307 | 435 / 435 / 1,262 | 1,995 |
| Append to a log, fdatasync | 16,929 / 17,223 / 17,903 | 326 | 2,785 / 2,869 / 3,081 | 222 |
| The same after `fallocate` | 13,899 / 17,031 / 17,393 | 331 | 3,263 / 3,485 / 4,151 | 181 |
| **The same after writing zeros** | 18,625 / 20,664 / 25,626 | 275 | 4,322 / 5,945 / 6,293 | 104 |
| Zeros written one page at a time | 14,775 / 20,567 / 26,087 | 280 | 4,622 / 5,093 / 6,776 | 102 |
| Zeros, `O_DIRECT` and `O_DSYNC` | 19,991 / 20,269 / 25,921 | 267 | 3,155 / 5,449 / 6,780 | 122 |

- A log is 4 to 5 times faster than a file per piece with many processes, at a twentieth of the CPU.
- `fallocate`, the obvious way to preallocate, gained nothing with many processes. Its extents are marked
  unwritten, so the first write to each block still changes metadata. Written zeros gain 20% with many
  processes and halve the latency of one.
- Two guesses were wrong: neither page-sized zero writes (to avoid large folios) nor direct I/O differs
  from buffered zeros beyond the noise. Direct I/O would also lose the page cache for the first read.

Zeros write every block twice, which must lose for large appends:

| Append size | Processes | Without zeros, appends/s | With zeros |
|---|---|---|---|
| 16,000 | 32 | 9,731 / 10,863 / 11,587 | 16,277 / 18,657 / 23,191 |
| 45,000 | 32 | 8,283 / 8,569 / 8,663 | 10,947 / 11,027 / 11,032 |
| 45,000 | 100 | 12,715 / 12,735 / 12,757 | 8,413 / 11,989 / 12,577 |
| 128,000 | 32 | 6,457 / 6,995 / 10,499 | 5,977 / 6,004 / 8,602 |

So only an append of at most 32 KiB preallocates. The step is a quarter of the log's size, from 64 KiB
to 512 KiB: 1,000 nearly empty nodes occupy 64 MiB.

Group commit has no writer goroutine. The caller that obtains the commit token writes and syncs for all
queued callers, so an uncontended put wakes nobody. Thirty node processes with one client connection
each, TLS, order checks and Merkle verification stored 19,000 to 21,000 pieces a second, which is the
rate of the bare program above (a separate run).

## The index

| Pieces | Go map, bytes a piece | Dense entries with 4-byte slots |
|---|---|---|
| 7 million | 73 | 52 |
| 8 million | 117 | 51 |
| 10 million | 94 | 50 |

The map exceeds 64 bytes at every size. The table keeps 40-byte entries in chunks that never move, so
growth copies only slots. There is one table per metadata shard, so a filter visits only its own pieces.
The root is not in memory: a repeated put reads it from the record. An index on disk (a B-tree or a hash
file) was not built, because it adds a second write to each sync and a seek to each read.

`BenchmarkLargeStore -piece-count 10000000` (100-byte records, load average 60 to 90) opened the store
in 7.0 s, applied filters to all 16 shards in 3.6 s, and compacted 5 million surviving records in 24 to
31 s. The start is bound by cache misses in the slot tables:

| Change | Start before | After | Runs |
|---|---|---|---|
| Hash bits in the unused part of each slot, 500,000 pieces | 337, 306, 357 ms | 254, 265, 292 ms | alternating |
| The same, 10 million pieces | 11.2 s | 10.3 s | one, side by side |
| Index file rows in shard order, 10 million pieces | 8.1 s | 7.0 s | one, side by side |

Growing the slot tables is still 38% of the start. Sizing them beforehand and loading the shards in
parallel have not been tried. A cached read of a small piece takes 2.3 µs, one system call and no
allocation.

## Trash without tombstones

Tombstones in the logs must be carried through compaction until every older copy is gone, and an error
there deletes or revives a piece. Instead each shard has one file that lists trashed and purged records
by *location*. A later put has another location, so no old row can apply to it, and a lost file only
makes garbage live until the next filter. Every failure of this state keeps more data, never less.

## Recovery

Recovery never truncates. Sectors of an unsynced write reach the disk in any order, and bit rot looks
the same, so the scan searches past a damaged region for the next header. That search could accept a
record that a customer embedded in piece data, so header checksums include a random salt of the log.
The first draft read bad sectors as zeros and would then have compacted the "garbage" away, which turns
a transient `EIO` into a loss; such a log is now left untouched.

The crash test loses random unsynced sectors, sizes and directory entries at a random file operation,
1,500 times. Each of these removals was tried, and made a test fail:

| Removed | Caught by |
|---|---|
| The sync before the acknowledgement | the crash test and 3 others |
| The directory sync after creating a log | the crash test and 6 others |
| The syncs of a recovered log, or of the directory, after a process crash | only the crash test |
| The body checksum in recovery | only the crash test |
| The location check of a trash row | the crash test and 1 other |
| The check that a compaction copy is still current | nothing at first, not even the concurrent test; it now has a deterministic test |

The simulated disk assumes atomic 512-byte sectors. [power-loss.md](power-loss.md) has the later test on virtual machines.

## An idle node

Real processes with a heartbeat every 1.25 s (production sends them less often):

| GOMAXPROCS | Idle memory | 22 s after a burst of 2,000 puts and gets | Threads when idle | Idle CPU |
|---|---|---|---|---|
| 1 | 2.3 MiB | 3.8 MiB | 7 | 0.9 ms/s |
| **2** | 2.6 MiB | 4.1 MiB | 7 | 1.3 ms/s |
| 4 | 3.0 MiB | 4.6 MiB | 9 | 1.4 ms/s |
| 32 | 4.8 MiB | 5.9 MiB | 16 | 2.1 ms/s |

Memory is anonymous RSS; directly after the burst it was 12 to 15 MiB, so the node returns unused memory
once it has been idle for 10 s. Under load (30 nodes, one request at a time each, three runs) the settings
were indistinguishable: 376 to 607 µs of node CPU per put and 80 to 101 µs per get. Two of the twelve put
runs (at 1 and at 32) fell to 7,234 and 5,373 a second, probably from other load. The default was 2, so
that hashing a large piece does not delay every other request. A finer measurement later changed it to 1
(journal/data-path-speed.md).

## Bloom filter seeds

The first hash XORed the seed into the segment ID, so seeds 0 and 1 gave the same filter for neighboring
IDs. The independence test showed it: 22 false positives common to both seeds, where 11 were expected.
The seed is now mixed first.

# Disk faults and space on a node

**Decision.** A failed write makes the node offer no space until a probe succeeds. One list of errors defines a read fault
for the scrub, compaction, recovery and puts. Bytes that cannot be parsed are copied aside before their log goes. Compaction
copies a log from its end, so that truncation can make room, and finds a log's pieces through its index file.

Times are from a 32-core virtual machine that other builds and tests loaded, at a load average of up to 90.

## A disk that another program has filled

Compaction needed space before it freed any, so a store with 90% garbage stayed full.

| Option | Outcome |
|---|---|
| A reserve file | Not built. It takes 256 MiB per node, and the other program takes that space once it is released. |
| Punching holes | Not built. Not every file system has it, and sizes would no longer measure space. |
| Copy from the start, and shorten the log in a separate step | Not built. The ordinary copy would use up what the other step frees. |
| **Copy from the end, and truncate when a copy finds no space** | On a simulated disk without a free byte, 1,319,774 bytes fell to 131,088 with 90% purged, and to 655,104 with half. |

A truncation waits for the log's readers: a read that began at the old location would otherwise fail an audit. If no log ends
in garbage and no single piece fits, nothing is freed until more is purged.

Two related faults: a trash file that could not be written was not retried, and its error ended the fetch of the other shards' filters.

## Bytes that cannot be parsed

Keeping such bytes and returning their log's space conflict. Scanning each log before its removal would read terabytes of
purged data. Instead the ranges go to an `.unparsed` file when they become known: before a scanned log is indexed, or when
compaction meets a damaged record. A bad sector first gets an hour to recover, while its piece is already reported.

A damaged last record used to pass for a torn write and vanished. It is now kept and reported; the report of a piece that was
never listed has no effect. A header with one wrong byte is identified by trying all 21,420 single-byte changes against its
checksum, only for the report.

**A wrong guess.** The first version started without an unindexed log that failed to open. The crash test failed for 8 of 100
seeds: compaction copied older records of that log's pieces into a later log, where they superseded the newer ones. Such a
log now prevents the start, with a message. A log that has an index file is safe, and its pieces are reported. An unreadable
page at the start has the same weakness, but only for a piece on that page that was stored twice.

## The cost of compaction

Listing one log's pieces searched the whole index, for compaction, for each index file and for each step of the scrub. A
list per log in memory would add 17 bytes to each piece's 50. The index file already is that list, so only logs without one
keep it in memory. Filters now wait for one log instead of the whole pass.

`BenchmarkCompactManyLogs` on tmpfs: half of the pieces purged, 235 empty pieces per log, alternating runs.

| Pieces | Logs | Search of the index | Index file |
|---|---|---|---|
| 1 million | 4,256 | 64.0, 61.9, 64.9 s | 2.3, 2.4, 3.3 s |
| 17 million | 72,341 | not run | 56 s (one run, load average 130) |

A start reads 32 index files at once. That is tested with simulated seeks, and was not measured on a hard disk.

## Removing the sync thread

The thread that synced outside the Go scheduler linked to two private symbols of the runtime. It had saved 29 of 230 µs of CPU
per small put ([data-path-speed.md](data-path-speed.md)), and its code is in a299222. `BenchmarkPut` of 5,000 kilobyte pieces on one
processor took 0.77, 0.73 and 0.85 s of CPU with it, and 1.04, 0.91 and 0.63 s without. The medians differ by 28 µs a put,
which agrees with that figure but is within this machine's noise.

## The response to each fault

The node keeps 3/64 of the allocation, at most 384 MiB, free for compaction.

| Fault | What the node does |
|---|---|
| Power loss or crash | Starts unaided. Every piece that it has confirmed is intact. |
| Full disk | Refuses new pieces, and continues reads and garbage collection. Compaction shortens each log while it copies, so it works even if another program has taken the reserve. |
| Read-only file system, or failing writes | Serves reads, offers no space and shows a `Problem`. It tests the disk at least every 5 minutes, and takes pieces again after a success. If syncs already failed at the start, it needs a restart. |
| Damaged or missing `.index` file | Rebuilds it from the log at the next start. |
| Damaged or missing `.trash` file | Treats those pieces as live until garbage collection trashes them again. |
| Damaged piece | Reports it for repair. The **scrub** finds such pieces by reading the store at least once in about 30 days. |
| Missing log, or one that cannot be opened | The scrub reports its pieces and continues. The status shows a `Problem`. |
| Bad sector under a piece | Reports the piece, and accepts a new copy of it. Compaction waits an hour for the sector to recover, then removes the log. |
| Bad sector at start | Skips it, keeps that log unchanged, and reads it again at the next start. |
| Bytes in a log that cannot be parsed | Copies them to an `.unparsed` file before it indexes or removes their log. A log with over 32 MiB of them is kept. |

The newest log has no index file. If more than one byte of a record's header is damaged there while the node is stopped, the
node cannot tell which piece that was, and only an audit or a read finds it missing.
[A later comparison](small-put-cost.md) isolated its cost in a cluster.

## A reserve file for file systems that need space to free space

Holes were tested only on tmpfs and in the memory model. On loop mounts of 320 MB that another file had filled, a store of 60 MB with 90%
garbage shrank to 6.3 MB on ext4, and not at all on XFS or btrfs.

| Option | Result |
|---|---|
| Truncation, then holes | XFS returns ENOSPC for the creation of a log, and also for the rename of an index file to its tombstone. btrfs returns it for a hole that starts inside a block |
| Aligned holes, and holes in the active log | Not built. The tombstone must precede any hole, and XFS refuses it. After a crash, the fragments beside aligned holes would count as damage |
| **A file of 4 MiB that compaction removes at its first ENOSPC** | 6.3 MB of logs on all three, in one call |

A store writes the file once it has 32 MiB, and again when a compaction has made room. It uses random bytes instead of `fallocate`,
which reserves nothing on some file systems. If the other program takes the released blocks before compaction does, truncation and holes
remain, so XFS and btrfs then wait for the owner. `TestCompactionFreesAFileSystemThatAnotherProgramHasFilled` mounts all three.

# Starting a store of 20 TB

**Decision.** `store.checkpoint` holds copies of the index files in one sequential file. It is a cache of files that remain, not a snapshot of the index in memory.
A store above 4 TiB has larger logs, and so at most 16,384 of them up to 16 TiB.

## The problem

A store of 17 million mean pieces has 77,000 logs, and its start read each one's index file. At 100 seeks a second that is 13 minutes, which exceeds the offline grace and so starts repairs.

| Option | Verdict |
|---|---|
| A snapshot of the hash tables | It would save most of the CPU time. But it is rewritten whole (850 MB), and must agree with the trash files, later compactions and superseded records. A mistake there loses pieces |
| One file for each 256 logs | Compaction thins out the old ranges, so the number of files grows with the store's age |
| **Copies of the index files, appended** | A copy is used only if the index file has that size and modification time, and the copy passes that file's checksum, which covers its name. Recovery after that point is unchanged |

So appends need no sync, and a torn, stale, damaged or missing checkpoint only sends the start back to the index files. Earlier releases ignore it. It is rewritten once a quarter is obsolete
or 256 logs lack a copy, and a store of up to 256 logs has none. The size alone [did not identify the file](bugs/checkpoint-1-copy-of-a-running-store-hides-pieces.md).

The start no longer finds a damaged index file that has a copy. The scrub or compaction does, and now has it rewritten instead of searching the whole index each time.

## Measurements

The store had 17.1 million pieces in real index files and sparse logs, on a freshly mounted ext4 on a loop device with direct I/O and 128 KiB of read-ahead. `BenchmarkOpenManyLogs -piece-count 17100000 -store-directory DIR`
creates it. Each start had one processor of a loaded machine. The counts are the device's `block_rq_issue` events, and the disk time applies [the model](disk-model.md) to them. **No real disk was measured.**

| Start | Reads | Seeks | MB | Disk, s | CPU, s | Sum, s | Peak memory, MiB |
|---|---|---|---|---|---|---|---|
| From the index files | 79,192 | | 659 | 780 | 12.6 | 13 minutes | 1,086 |
| From the checkpoint | 2,959 | 2,515 | 613 | 29.2 | 13.2 | 42 | 1,127 |
| The same with staged rows and a reused buffer | 2,966 | 2,519 | 613 | 29.3 | 7.9 | 37 | 905 |
| **The same with logs of 1 GiB**, three runs | 1,081 | 639 | 576 | 10.2 | 4.6 to 4.9 | **15** | 871 |

The store had no active log and no trash. By the model, the scan of a full active log adds 7 s (1.8 s at 256 MiB) and 128 trash files 1.3 s, so the last row is at most 24 s. The target is 30 s and 1.1 GiB.

- **A wrong guess was that the checkpoint's read mattered.** It takes 4 s. Nearly all seeks are the directory's: ext4 lists its blocks in hash order, without read-ahead. They lie within 8 MiB in a new file system, where a real seek
  is shorter than the model's, but need not in an old one. The start needs each log's size to detect an incomplete copy, so only fewer files help.
- **Larger logs cost** a longer scan after a crash, and 1.5 GiB of reserve for compaction instead of 384 MiB. The logs that a store has already written keep their size, so 20 TB of those would take 37 to 40 s.
- **Staged rows.** Inserting each row at once missed the CPU cache in 128 hash tables, and rebuilt each table 14 times. Rows are now appended, and each table is sized and filled once. A log without an index file needs the index for its
  scan, so the staged rows are inserted before it.

The tests damage every seventh byte of a checkpoint in four ways, and cut the power at every file operation of an append and of a rewrite. Each compares the index with that of a start without the file.

**The first start after an upgrade is as slow as before.** Maintenance then builds the checkpoint, in up to an hour at a fifth of the disk's time.

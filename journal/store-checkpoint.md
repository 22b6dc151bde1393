# Starting a store of 20 TB

**Decision.** `store.checkpoint` holds copies of the index files in one sequential file. It is a cache of files that remain, not a snapshot of the index in memory.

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

The store had real index files and sparse logs, on a freshly mounted ext4 on a loop device with 128 KiB of read-ahead. Each row is one start with one processor, on a loaded machine.
`BenchmarkOpenManyLogs -piece-count 17100000` repeats the CPU time.

| Start | Block reads | MB | CPU time | On a hard disk, estimated |
|---|---|---|---|---|
| From the index files | 79,192 | 659 | 12.6 s | 13 minutes |
| From the checkpoint | 3,048 | 599 | 11.7 s | 20 to 45 s |
| Only `ls -l` of the directory | 2,795 | 45 | | |

The estimate is the CPU time, 4 s of transfer, and the directory's reads. **Those decide whether the target of 30 s is met, and no real disk was measured.** They are directory blocks and inode
tables, which lie close together in a new file system, and take 28 s if every one is a full seek. The start needs each log's size to detect an incomplete copy. Half of the CPU time is cache misses in the hash
tables, which have the same size as before.

The tests damage every seventh byte of a checkpoint in four ways, and cut the power at every file operation of an append and of a rewrite. Each compares the index with that of a start without the file.

**The first start after an upgrade is as slow as before.** Maintenance then builds the checkpoint, in up to an hour at a fifth of the disk's time.

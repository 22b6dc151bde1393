# An emulated hard disk for each node

**Decision.** `storm --disks hdd` and `load --disks hdd` run the real node inside `nimbara-lab`, and delay the file operations of its piece store
(`internal/lab/disks`). `nimbara-node` contains none of it.

## The problem

Every earlier figure came from tmpfs or the page cache, but the usual node has one hard disk, on which a seek takes as long as reading a mean piece.
No benchmark could show a change that saves seeks, or one that adds them.

| Option | Verdict |
|---|---|
| A loop device for each node, slowed by the kernel | Not built. It needs root and hundreds of devices, and a fixed delay per request does not distinguish a seek from a sequential read |
| A fixed delay in the request handler | Not built. It would miss compaction, the scrub and flushes |
| Delays behind `piecestore.File` | Chosen. It sees all of them, and the hook existed for the fault tests |

## The model

A disk serves one request at a time, in arrival order. A seek and a flush take 10 ms each, and bytes move at 150 MB/s. A request needs a seek unless it
starts within 16 KiB of the end of the previous one in the same file. A read that continues cached pages reads 128 KiB ahead. Writes reach the disk at
the sync. If the file has grown, the sync also commits the journal, with a further seek and flush.

The page cache has 4 MiB (`--disk-cache`). A real node caches far more, but a far smaller share of its pieces: a node of these benchmarks stores about 20 MB.
`load` reads its objects in turn, in a shuffled order, so that the cache has evicted each before its next read.

It omits request reordering, which would help a saturated disk, and directory syncs, inode reads, fragmentation and the node's files outside the piece store,
which would not. A new method of `piecestore.File` is free until `delayedFile` overrides it.

## Comparison with ext4

One node of ad2f78fe ran on the model and, below it, on a journalled ext4 on a loop device with direct I/O and 128 KiB of read-ahead. Both caches were emptied before each
kind of read. The device's figures are its `block_rq_issue` events, with the same definition of a seek. Each cell is the mean of one operation, as device; model.

| Operation | Count | Seeks | Flushes | KiB |
|---|---|---|---|---|
| Put of 1.16 MB | 240 | 2.07; 2.05 | 2.12; 2.05 | 1,165; 1,160 |
| Put of 1 KiB | 1,000 | 0.01; 0.01 | 1.00; 1.00 | 7; 7 |
| Get of 1 KiB | 50 | 1.00; 1.00 | | 5; 5 |
| Audit of one share | 40 | 2.00; 2.00 | | 22; 22 |
| Range of 128 KiB | 40 | 1.82; 1.82 | | 164; 168 |
| A piece as 9 ranges | 40 | 1.00; 1.00 | | 1,329; 1,271 |
| Two pieces as alternating ranges | 40 | **12.1; 10.0** | | 2,486; 2,542 |
| A piece in one request | 40 | 1.00; 1.00 | | **2,275; 1,271** |

The rules were written with an earlier trace of these operations in view, except for the alternating ranges, so that row is the only independent check. Nothing was
adjusted afterwards. Both differences flatter the product. Linux doubled the large read, so a design that reads whole pieces must check its bytes on a real file system.
The times of 10 ms and 150 MB/s are assumptions: no real hard disk was measured.

## Baselines of ad2f78fe

Each is one run with **emulated disks, on 5 cores of a loaded machine**. Every command also had `--nodes 140 --disks hdd --dir /dev/shm` and
[the flags that select ad2f78fe](storm-on-one-machine.md#the-runs).

| Command | Result |
|---|---|
| `load --links internet --interface s3 --operation download --size 32MiB --concurrency 1 --warm-up 3s --duration 15s --production-settings` | 174 seeks and 34 MB a GET, in 149 ms |
| `load --interface s3 --operation download --size 32MiB --concurrency 32 --warm-up 3s --duration 10s --production-settings` | 307 seeks, 42 MB and 3.4 disk-seconds a GET, at 17 a second |
| `storm --segments 30 --size 32MiB --links internet --uploads 0 --downloads 0 --calm 3s --production-settings --set node.offline_timeout=10s` | 272 seeks a repair, of which 224 for reads, 48 flushes and 3.7 disk-seconds. Safe after 4.2 s |
| `storm --segments 60 --size mixed --garbage 0.5 --scrub-interval 3m --links home --traffic-size 256KiB --uploads 4 --downloads 12 --calm 30s --timeout 6m` | Safe after 41 s, while 135 logs were compacted. The p95 of reads was 5.5 times its baseline, and that of writes 7.4 times. 10 of 119 honest nodes were contained |

29 seeks would suffice for a GET. A lone one needs fewer than concurrent ones, because an idle disk's head stays where the previous range ended.

**No run saturated the disks.** With 32 GETs in progress the 5 cores were full, and the mean disk was 39% busy. A saturated rate needs about three times the cores, or fewer nodes.
In the last run the disks were 11% busy, and a run on the same links without disks also contained 10 nodes.

**A wrong guess.** `--garbage` first relied on a fixed delay of about 80 s, and nothing was compacted. A piece is collected only after its commit deadline, which is
4 minutes for a full segment in a local cluster. The loss now waits for the first compaction, and the result counts the compacted logs.

# Customers first on a saturated disk

**Decision.** While a node has had a foreground request in the last 5 s, it lets only 5 ms of background work, or one request, into the disk's queue. Compaction syncs large batches,
lets requests pass between their steps, and maintenance pauses four times as long as it works. All figures are from [emulated disks](disk-model.md).

## Repair

A background request used to wait at most 5 ms for foreground ones, which is half a seek. All of a worker's calls then reached the disk, and a customer queued behind them.

The gate measures the time between the ends of background requests, so a hard disk gets one at a time, and an SSD or the page cache up to 32. Background work waits for the foreground requests in progress, for at most
three times its own duration. A gate for each file operation was not built: a put's write and sync are one unit, and a get's reads are adjacent.

```
nimbara-lab storm --nodes 140 --segments 12000 --size 29KiB --traffic-size 29KiB --disks hdd --disk-cache 256KiB --uploads 3 --downloads 15 --calm 10s
```

| One run each, on 4 loaded cores | Disks busy | Read p50; p99 over the baseline | Write p50; p99 | Safe after |
|---|---|---|---|---|
| Before | 97% | 5.2; 8.5 | 4.2; 10.8 | 40.5 s |
| After, with half an hour of other commits | 92% | 2.3; 2.5 | 2.1; 2.6 | 36.8 s |

The baseline of a read is 15 ms. A seek in progress cannot be interrupted, and one of 29 disks has nearly always just begun one. So about 1.7 times is the floor at full utilization, before repair's puts of 20 to 50 ms.

## A saturated CPU

With `--nodes 140 --segments 20000 --size 29KiB --node-cores 0.012 --uploads 5 --downloads 15`, the p50 and p99 of reads were 56 and 16 times their baseline without the gate and the fleet's background rate.
With both they were 6.9 and 4.0 times, and repair took 29 s instead of 7. Those are single runs, whose baselines differed twofold, and the gain is presumably the rate's.

The node does nothing further about it. A background call of a wide fleet takes under a millisecond, so ordering within the process gains little: customers wait for the other processes of the machine. Pausing background
work whenever a timer fires late was considered. It would delay calls without removing any, unless a worker's window to that node is full, and in a wide fleet none is. Only the fleet's background rate can lower that load.

## Compaction

It copied 1 MiB at a time from the end of a log, so each mean piece cost three seeks and two flushes. The order of the batches was not the problem: each costs a seek anyway, and going backward is what lets a full
disk truncate the log. So only their size changed. `BenchmarkCompaction` in `internal/lab/disks` copies one full log of 1.16 MB pieces:

| Disk time for each copied piece | 25% garbage | 30% | 60% |
|---|---|---|---|
| Batches of 1 MiB | | 66 ms | 67 ms |
| Batches of 32 MiB | | 22 ms | 26 ms |
| The same, reading through holes of one piece | 19.9 ms | 20.6 ms | 24.2 ms |
| The bytes and the holes alone, calculated | 17.6 ms | 18.0 ms | 20.9 ms |

**An idle node meets the target of 20 ms where compaction starts, at 25%.** With 60% of garbage at random positions no method reaches it: each hole costs its transfer or a seek. The rest is 1.8 ms for the batch's seeks and
flushes, and the log's removal.

### With traffic

A batch of 32 MiB held the disk for 250 ms, so after any client's request the next batch had 4 MiB. That took 37 ms a piece. This entry concluded that 20 ms would need such long holds, **which was wrong**: it treated
the unit of the sync as the unit of the disk's queue. It had also measured only reads. With puts the cost was 57 ms, because each batch made the next put commit the journal again.

Every batch now has 32 MiB, and no request to the disk has over 8 MiB.

- **A read is one run of live records.** The gap after it costs a seek or its transfer anyway, so a customer who is served there costs almost nothing.
- **A write is written back without a flush** (`sync_file_range`). A customer between two steps costs one seek, where a batch cost 50 ms.
- **A waiting put ends the batch,** and is appended before its sync. Compaction holds the commit token throughout, so no unsynced record outlives a commit, and recovery is unchanged.

`BenchmarkTrafficDuringCompaction` has paced maintenance and 25% of garbage. It charges compaction all disk time beyond that of the same traffic alone. Each cell is the median (worst) of three runs, or one run:

| Disk time for each copied piece, ms | 1 read a second | 20 reads | 20 reads, 5 puts | 20 reads, 19 puts (the peak) |
|---|---|---|---|---|
| Batches of 4 MiB after a request | 22.8 (22.8) | 37.4 (37.4) | 44.5 (44.7) | 57.2 (60.2) |
| **Steps of 8 MiB** | **20.2** (20.3) | **21.1** (21.3) | **23.1** (23.2) | **25.2** (26.2) |
| The same in batches of 64 MiB | 19.3 (19.4) | 20.8 (20.9) | 22.4 (23.2) | 25.2 (26.5) |
| Steps of 4 MiB | 20.0 | 22.0 | 24.4 | 29.4 |
| One step of 32 MiB | 20.1 | 20.0 | 21.3 | 21.2 |

| At the peak | Compaction's share of the time | One log, s | Read p95; slowest, ms | Put p95; slowest, ms |
|---|---|---|---|---|
| Batches of 4 MiB | 16% | 58 | 59; 148 | 94; 253 |
| **Steps of 8 MiB** | 12% | 34 | 64; 100 | 115; 194 |
| Steps of 4 MiB | 10% | 47 | 51; 81 | 98; 164 |
| One step of 32 MiB | 13% | 27 | 86; 232 | 148; 365 |

**A busy node still misses the target, by 6 to 26%.** The floor is 18 ms. A put must be durable soon, and a sync of a growing file costs a journal commit, so each put that meets a step adds 30 ms to 7 pieces.
The remaining choice is between that and the customers' wait: only steps that hold the disk for 230 ms come near 20 ms. Larger batches double the memory for 0.3 ms.

On a real ext4, the same compaction read 244 MB and wrote 196, where the model has 236 and 196. It flushed 24 times for 6 batches, the directory's syncs included, so its 24 steps cannot have had one each.
A file system that bypasses the page cache, such as ZFS, presumably ignores the write-back, and a put then waits for a whole batch. That was not measured.

A paced pass lasts hours, which had two consequences. Filters and listings waited for a whole log, so a pause releases their lock, and each record is looked up again before its copy. And the logs that
the pass fills would all have been scanned after a crash, so it writes their index files as it goes.

## Everything at once

```
nimbara-lab storm --nodes 140 --disks hdd --segments 60 --size mixed --garbage 0.5 --scrub-interval 3m --links home --traffic-size 256KiB --uploads 4 --downloads 12 --calm 30s --timeout 6m
```

| One run each, on 5 loaded cores | Logs compacted | Read p95 over the baseline | Write p95; p99 | Honest nodes contained | Safe after |
|---|---|---|---|---|---|
| ad2f78fe | 135 | 5.5 | 7.4 | 10 of 119 | 41 s |
| bc657e6c | 118 | 1.06 | 1.3; 1.9 | 0 | 43 s |

No request failed. The disks were 13% busy, so most of that gain is the [pacing of the links](background-pacing.md). No segment was urgent, and a node's store is so small that its compaction lasts seconds. The benchmark
above covers a long one: it delays a read by about 0.1 s, where an audit has seconds.

# Customers first on a saturated disk

**Decision.** While a node has had a foreground request in the last 5 s, it lets only 5 ms of background work, or one request, into the disk's queue. Compaction copies in large batches,
and maintenance pauses four times as long as it works. All figures are from [emulated disks](disk-model.md).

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
flushes, and the log's removal. Batches of 64 MiB would save 0.9 ms, but a customer's first request could wait half a second for one.

A batch of 32 MiB holds the disk for 250 ms, so after any client's request the next batch has 4 MiB. `BenchmarkReadsDuringCompaction` has paced maintenance, 25% of garbage and two runs a row:

| Reads a second | Disk time for each copied piece | Compaction's share of the time | Slowest read |
|---|---|---|---|
| 1 | 22.6, 21.7 ms | 18, 16% | 18, 74 ms |
| 1, with small batches for 10 s after a request (rejected) | 34.5, 35.1 ms | 18, 18% | 72, 72 ms |
| 20 | 35.1, 35.8 ms | 17, 17% | 73, 72 ms |

**A busy node misses the target.** Even a batch without flushes needs two seeks, so 20 ms would take batches that hold the disk for over 200 ms. Customers go first instead, and the share of the time is the same either way.
A separate log for copies would let them be written without a sync, but the last record of a piece must be in the highest log.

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
above covers a long one: it delays a read by under 0.1 s, where an audit has seconds.

# Repair speed

**Decision.** Small segments are repaired in batches of up to 64 MiB, from several shards and [batched by node](repair-batching.md).
The rounds, the put window and the list of avoided nodes below are gone: see [the repair worker](repair-worker.md).

## Problem

The target is 10,000 repaired segments a second at 1.5 ms of CPU each, with customer p99 under 250 ms. The
first whole system repaired under 4,000 a second beside customers, and nothing in the first 1.5 s after detection.

The sections up to "Repairs counted twice" describe the first round of work. "The 100,000-segment storm" has the second, and the
figures of release a299222.

## Method

Unless a row says otherwise: `nimbara-lab storm` with its default traffic, on a 32-core AMD EPYC virtual machine
that ran nothing else. To save the preload, a patched lab restored one preloaded cluster before each run, used
`--calm 3s`, and verified the pieces in only one run. **Each figure is one run.** The host was shared: the same
build gave 6,320 and 10,885 segments a second, and the slow runs were those in which the virtual CPUs waited for
the host. Differences under 15% mean nothing. The three series are separate machines and builds, and the later
ones include the work in data-path-speed.md.

"CPU less the calm rate" is distorted by customer traffic (baseline.md), so CPU figures are from runs with
`--uploads 0 --downloads 0`.

## Roofline of one 29 KiB segment

29 pieces of 1,088 bytes are read and about 33 written. A stored record has 1,428 bytes, so the disk receives 48 KB.

| Work | Amount | Estimate, ms |
|---|---|---|
| Worker: hash the inputs, the rebuilt pieces and their tree neighbors | 90 KB at 1.5 GB/s | 0.06 |
| Worker: coding | 45 pieces at 3 GB/s | 0.02 |
| Nodes: verify 33 pieces with their paths | 2.1 KB each | 0.05 |
| MACs at worker, nodes and coordinator | 223 at 0.45 µs | 0.10 |
| TLS, both ends | 2 x 90 KB at 4.7 GB/s | 0.04 |
| Sockets and copies | about 8 passes over 90 KB | 0.10 |
| Nodes: 29 cached reads | 2.3 µs each | 0.07 |
| Nodes: append and sync | measured below | 0.05 |
| Coordinators: 3 reads, 3 applies | | 0.10 |
| **Total, with one thread a core** | | **0.6** |

The bare floor of the disk: one process appends to 340 files in turn, with an fdatasync each, for 1.2 s. Another
thread syncs a 1,400-byte append every 5 ms, as a customer would.

| Append | In progress | MB/s | CPU per 48 KB, ms | Small append, median and worst, ms |
|---|---|---|---|---|
| 90 KB | 4 | 483 | 0.12 | 0.5, 3.3 |
| 90 KB | 16 | 802 | 0.11 | 1.4, 2.7 |
| 90 KB | 64 | 1,053 | 0.11 | 4.5, 8.2 |
| 90 KB | 340 | 879 | 0.38 | 45, 104 |
| 300 KB | 4 | 1,000 | 0.05 | 0.8, 2.2 |
| 300 KB | 16 | 1,604 | 0.05 | 2.0, 5.1 |
| 300 KB | 64 | 1,926 | 0.05 | 6.3, 15 |
| 300 KB | 340 | 1,662 | 0.13 | 37, 66 |

The disk allows 40,000 segments a second with large calls. Beyond 64 calls in progress it gains nothing, and a
customer waits 6 to 10 times longer. **The limit is CPU**: the calm traffic alone takes about 7 cores.

## Why repair started late

Nodes are marked offline over one heartbeat interval, and repair starts with the first. The first batches
therefore read from frozen nodes and waited 400 ms for each round, then wrote to frozen nodes and waited 1 s,
while they held all of the worker's memory. The size of the batches was not the cause.

Now a call is replaced as soon as its node goes offline, targets that straggled during the read are replaced before
the write, and without a bandwidth limit the minimum delays are 100 and 300 ms. Segments repaired by 1.7 s after
detection rose from 200-400 to 3,800-6,500.

## Each change

Series 1, 40,000 segments. Rows are cumulative.

| Change | Segments/s | Storm p99, ms | Disk writes, MB |
|---|---|---|---|
| Before | 3,931; 3,769 | 258; 277 | 3,592; 3,543 |
| The node releases its processor during a sync | 4,515 | 242 | 3,373 |
| No zeros between repair batches | 5,313 | 209 | 2,089 |
| Early replacement of calls, memory released by stage, batches spread over shards | 5,578 | 231 | 2,061 |
| 256 instead of 64 pieces a target | 6,447 | 184 | 1,978 |
| Put window, 30 ms | 6,781 | 228 | 1,945 |
| Put window, 10 ms instead | 5,382 | 308 | 2,042 |

- **Sync.** 39% of the nodes' samples were the Go runtime's monitor thread, which polls every 20 µs while a processor is
  in a system call. (Per-process sampling overstates context switches.) The node's later I/O thread supersedes this.
- **Zeros.** After each batch, the next customer's piece extended the log by 512 KiB of zeros, which the next batch
  overwrote. Writing none was also wrong: every customer's piece then extended the file, and the nodes' CPU less the calm
  rate rose from 0.69 to 0.95 ms. Now 32 KiB follow a batch.
- **Shards.** A batch came from one shard and was committed as 8 entries in turn. It now takes 128 segments from each.

Series 2, 40,000 segments, added parallel MACs and placement, and 16 active batches. The MACs of a batch had taken
about 80 ms on one goroutine. Their gain was not separated from that of the faster nodes.

| Variant | Segments/s | Storm p99, ms |
|---|---|---|
| **Chosen**: 64 MiB batches, 4 lease loops, window at 30 ms | 10,885; 6,320 on a contended host | 132; 249 |
| No window | 9,286 | 128 |
| Window at 10 ms | 9,242 | 83 |
| 1 lease loop | 10,434 | 114 |
| 32 MiB batches | 8,002 | 201 |
| 112 MiB batches, 512 pieces a call | 10,125 | 108 |
| 120 targets a batch, 512 pieces a call | 8,776 | 156 |
| 2 workers | 9,259 | 177 |
| No traffic: 1 worker, with and without the window | 14,206; 13,796 (1.41 and 1.44 ms) | |
| No traffic: 2 and 4 workers | 10,741 (1.54 ms); 11,567 (1.98 ms) | |

- **Batch size.** Small batches were expected to help customers. They hurt both sides, because the nodes' cost is per
  call: 16 MiB batches gave 3,770 a second in series 1. Their only benefit is the order. A worker holds about 6
  batches in memory and 4 more under lease, so a newly urgent segment waits behind at most 10,000 others, about 1 s.
  That figure was computed; the second round measured it.
- **The window gained nothing measurable at 30 ms** on this disk, which repair does not fill. It is kept for the case that the
  floor shows, which only a simulated queue tests so far. At 10 ms it traded rate for latency. At 20 ms the simulation left
  a link to distant nodes 11% idle. Its first version kept a base latency that was too high for ever, and halving the
  window did not drain the queue; it now restarts from the minimum every 64 adjustments.
- **More workers do not help on one machine**, which has no idle CPU for them. They start with smaller batches, and
  each must find the frozen nodes by itself.
- **Lease loops.** One is enough when a lease takes 80 ms. On an overloaded machine it took 300 to 500 ms.

Series 3, 100,000 segments, with 2 lease loops and the window at 20 ms. Those two values were then reverted to the ones
of series 2, because the loops barely kept up; the last table of this section has the final build.

| Build | With traffic, segments/s | Storm p99, ms | No traffic, segments/s | CPU, ms |
|---|---|---|---|---|
| Pieces hashed one by one | 7,786 | 176 | 15,986; 12,966 | 1.34; 1.73 |
| 16 pieces hashed together | 9,536; 9,151; 7,176 | 174; 187; 221 | 15,871; 12,558 | 1.36; 1.68 |

The run at 9,536 was verified: no lost or wrong object and no penalty. Hashing together takes a node's verification
from 3.3 to 1.9 µs a piece (`BenchmarkVerifySmallPieces`, loaded machine), but the expected 0.1 ms is not visible end to end.

The 1.36 ms are 0.62 at the nodes, 0.55 at the worker and 0.19 at the coordinators, 2.3 times the estimate. The profiles
are flat. In the worker, verifying and rebuilding take 31%, preparing and checking calls 21%, sending 13% and receiving 9%.
At the nodes, puts take 38%, gets 20% and receiving 14%.

The final build ran only on the shared machine, at load averages of 70 to 120 that include the storm itself:

| Run | Segments/s | Calm and storm p99, ms |
|---|---|---|
| `nimbara-lab storm --nodes 400 --segments 100000 --json`, unpatched and verified | 8,713 | 86, 234 |
| 50,000 segments | 5,926; 9,733 | 64, 287; 89, 155 |
| The same with `--set gc.interval=1h` instead of 10 s | 9,190; 9,557 | 69, 204; 48, 160 |

**The rate target was not met at 100,000 segments.** The first second after detection repairs little, and the steady rate is
9,000 to 13,000 a second. It is bound by the worker's memory divided by the latency of its stages, which are 1.5 to 2 times
longer beside customer traffic. Garbage collection passes had no effect beyond the noise. Not tried: a smaller reservation
during the read, when the outputs do not exist yet, and batched MACs.

## Under a bandwidth limit

The pacer used to start the transfers of a 50 ms lease at once. It now spaces them. 40,000 segments:

| Build | Limit | Time over minimum | Peak, MB/s | Calm and storm p99, ms |
|---|---|---|---|---|
| Before | 200 MB/s | 1.075 | 195 | 70, 231 |
| Series 1, window at 10 ms | 200 MB/s | 1.052 | 194 | 60, 126 |
| Series 2 | 200 MB/s | 1.056 | 194 | 48, 77 |
| Series 2 | 100 MB/s | 1.044 | 97 | 44, 43 |
| Series 2, batches of 1 s instead of 250 ms | 100 MB/s | 1.052 | 97 | 44, 46 |

Longer batches cost less CPU (0.96 against 1.53 ms less the calm rate), but weaken the order fourfold. Under a limit the
order matters more, so 250 ms stays.

## Segments of 64 MiB

Memory holds three jobs, so the worker used three cores. A segment is now divided among one goroutine per 16 MiB. With
140 nodes, 30 injured segments and no traffic:

| Build | Segments/s | Read and rebuild, ms | Worker CPU, ms | Worker peak memory |
|---|---|---|---|---|
| One goroutine | 8 | 284 | 421 | 894 MiB |
| Four | 15 | 108 | 448 | 888 MiB |

That is about 2 GB/s read plus written, and 310 MB/s per worker core. The runs last 2 to 4 s, so they include the growth of the
heap. Streaming by stripe range was not built. With small segments the worker peaked at 933 MiB.

## Exits

20 of 400 nodes, which held about 280,000 pieces of 100,000 segments, were all `exited` 4.1 s after the request. The
transfers took 2.7 s and 2.4 GB, mostly because segments that fell below the threshold were repaired in full.

## Repairs counted twice

repair-batching.md records 14,107 repairs for 9,912 segments. **The cause was not found.** Three runs with one piece a call
and a log line for each counted commit, expired lease and requeued segment (at load 200, with 29% of the nodes lost, and
confined to 6 cores) counted each of 28,786 segments exactly once, and expired no lease. The counter counts jobs that replace
a piece, so it exceeds the number of segments if a lease expires while its job runs, if a job ends below the threshold, or if
overload marks more nodes offline. None of these affects the data.

## The 100,000-segment storm

Three default runs on the shared machine had given 8,680, 8,652 and 7,854 segments a second, with a storm p99 of 267, 218 and
643 ms. On an otherwise idle 32-core machine with a high CPU weight on its host, the unmodified lab gave, in this order:

| Build | Segments/s | Calm and storm p99, ms | CPU with the traffic's, ms | Virtual CPUs waited, s |
|---|---|---|---|---|
| After, first run on a new machine | 10,560 | 41, 241 | 2.62 | 53 |
| Before (1ff6cdb) | 11,748 | 516, 159 | 2.51 | 10 |
| After | 13,304 | 39, 177 | 2.14 | 20 |
| After | 13,315 | 36, 203 | 2.09 | 4 |

"After" is 32863fa, which has the present repair code and includes other work on nodes and coordinators. Every run
verified all pieces and objects. **Most of the earlier miss was the machine**: the old build passed in its one run here. On the
shared machine one build gave 10,427 a second at 1% steal time and a similar one 3,351 at 27%. No build meets the target there.

The first run on a new machine was the slowest in both series (the old build: 7,787 against a median of 11,113 later), with twice the
system time in the one where that was recorded. The likely cause is the host's fault on the first touch of 5 GB of page cache and
heap. That was not confirmed. Dropping repaired pieces from the page cache would avoid it, but was not built: downloads would
then read them from the disk that repair saturates.

### What limits the rate

The first round concluded that the limit was CPU, or memory over latency. Stage traces, block traces and `schedstat` on the shared
machine showed two other limits. A quarter of the CPU time was idle.

- **The disk.** It was 90-99% busy. A regression over its completions gave 28 µs a request and 0.7 ms a MB. The customers alone
  cause 20,000 requests a second: on ext4 without a journal each sync writes the data, the inode and a flush. Beside that
  load a bare program appended 660-780 MB/s in 300 KB calls, which is **14,000 to 16,000 segments a second**, and 430-620 MB/s with
  direct I/O. Repair's steady rate on the idle machine is 13,600 to 15,600.
- **The kernel's run queues.** The worker's threads waited 3.4 times as long as they ran, and the gateway's 5 times. A loop of 5 ms took up
  to 190 ms. Every process of a local cluster has its own session, so with scheduler autogroups the worker has the weight of one node.
  Starting them in one session is the "one session" row below. It was not adopted, because it changes the benchmark and not the product.

The start costs about 0.7 s: the nodes go offline over 1 s, the first reads hedge around the others, and a batch takes 0.5 s from
lease to commit. The last commit and the confirming scan take about 0.2 s. The first put calls were also small and many, because the
replacements of frozen targets came from a new random subset, and a few jobs were written before the hedged majority.

### Each change

The patched lab restored 70,000 segments, of which 61,000 were injured, and spread the lost nodes' heartbeats over their interval. Variants
took turns on the idle machine. Cells are the median and the worst of 4 or 5 runs. Rows 2 and 3 are cumulative, and the others change row 3.

| Variant | Segments/s | Storm p99, ms | CPU with the traffic's, ms |
|---|---|---|---|
| 1. Before | 11,098; 7,787 | 148; 164 | 2.48 |
| 2. MACs in lanes, pooled arrays, fewer zeros, stable targets | 11,216; 9,785 | 182; 207 | 2.50 |
| 3. **96 targets instead of 160, up to 512 pieces a call** | 12,749; 11,042 | 161; 170 | 2.29 |
| 12 processors and `GOGC=400` in the worker | 12,505; 11,388 | 170; 213 | 2.28 |
| 8 processors, `GOGC=400`, queue delay 60 ms | 11,034; 8,156 | 186; 266 | 2.45 |
| 12 processors, `GOGC=400`, 60 ms, 72 targets, 40 MiB batches | 12,356; 11,365 | 195; 202 | 2.34 |
| 12 processors, `GOGC=400`, 60 ms, 640 MiB of pieces | 12,428; 12,066 | 206; 256 | 2.28 |
| One session | 13,503; 12,511 | 225; 244 | 2.35 |

- **Row 2 gained nothing end to end with traffic**, because the disk was the limit. Its parts, on the shared machine:
  - An order and a receipt take 200 instead of 800 ns (`BenchmarkSignCall`). The nodes' checks of get orders, and the coordinator's
    of receipts, are still made one by one; each is about 0.01 ms a segment.
  - The worker allocated about 70 KB a segment and collected every 300 ms. Pooling the calls' arrays made that 40 KB and 450 ms.
    Outputs then lost their pointers, which was not measured by itself.
  - The 32 KiB of zeros after each batch were a tenth of the nodes' writes. They now follow the size of the customers' appends.
  - Without traffic, all changes together took the rate from 16,198 to 19,462 a second and the CPU from 1.09 to 0.88 ms (1.47 to
    1.33 ms with the idle work). That is one run each.
- **Larger calls are the gain**, 14%: each call costs the disk three or four requests.
- **More memory gains nothing**, so outputs are still reserved during the read. Targets are selected while the batch waits for memory.
- **Fewer processors** halved the time of the single-threaded stages, but not the total. `GOGC=400` was kept: its row reached 15% of the repairs after
  1.20 instead of 1.46 s. Its share of that was not separated.

The later changes were measured on 32863fa:

| Queue delay of the put window | Machine | Segments/s | Storm p99, ms |
|---|---|---|---|
| **30 ms** | Idle | 13,165; 12,489; 13,517 | 196; 221; 220 |
| 18 ms | Idle | 13,433; 12,964; 11,787 | 169; 156; 136 |
| 12 ms | Idle | 12,116 | 121 |
| **30 ms** | Shared, 50,000 segments | 9,511; 11,026; 10,301 | 195; 194; 214 |
| 18 ms | Shared, 50,000 segments | 9,144; 8,173; 7,878 | 180; 191; 187 |

An upload waits for the disk several times in sequence, so its p99 follows the queue. The idle machine's figures suggested 18 ms, which
was committed as d4d69c6. **That was wrong for a loaded machine**: the unmodified lab then gave 7,553 a second and 245 ms there, and the last
two rows lost a fifth of the rate for 4% of the p99. So 30 ms stays, although its p99 is worse than the old build's, presumably because
the window now excludes the worker's own delays from the latency. The p99 of reads rose from 48 to 57-98 ms in
the runs of the unmodified lab; the cause was not examined.

### Urgent segments

The loss takes some segments below the urgent threshold, and they arrive while the nodes go offline. One of them used to make its whole
batch urgent, which exempted it from the window and from the nodes' priorities. The urgent jobs of a lease now run as their own batch. The effect on
the customers was not measured by itself.

The patched lab uploaded 21 segments with 38 pieces during the 7 storms of the last table. A worker had leased them 13 to 148 ms after the
acknowledgement, and had committed them after 91 to 524 ms, with a median of 368 ms.

### Other workloads

Single runs of the unmodified lab on the shared machine, all verified. "After" has a queue delay of 18 ms unless it says otherwise.

| Flags | Before | After |
|---|---|---|
| `--segments 20000 --bandwidth-limit 100MB --calm 10s`: storm p99 over calm p99 | 2.4; 2.5 | 1.5; 1.8. At 30 ms: 1.4; 0.9 |
| The same: time over minimum | 1.05; 1.05 | 1.05; 1.05. At 30 ms: 1.06; 1.07 |
| `--segments 40000 --bandwidth-limit 100MB`: storm p99 over calm p99 | | 2.1 at 8% steal time; 1.1 |
| `--nodes 200 --size 512KiB --segments 4000 --uploads 10 --downloads 30 --calm 3s` | 1,114 a second, 191 ms | 1,445 a second, 117 ms |
| `--nodes 140 --size 64MiB --segments 30`, no traffic | 12.0 a second | 11.6 a second |
| `--segments 40000 --calm 3s --kill-leader --second-loss --cheaters` | | 4,900 a second, 286 ms, 4 of 4 caught |

The worker's resident memory peaked at 914 MiB.

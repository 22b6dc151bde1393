# What limits a worker's rate

**Decision.** Large writes may borrow the memory of waiting pieces, and the balancer ignores short queues. A large batch of small segments is stored and committed in
runs of about 1,500, while the next batch is read. A rebuild hashes each node of the segment tree once, and prefers the holders whose roots it needs. The ranges
that a large repair reads and rebuilds share one size class of buffers.

## Large segments

`storm --nodes 1008 --segments 300 --size 32MiB --links internet --uploads 0 --downloads 0 --calm 5s` moved 1,905 MB/s at 3.2 CPU-seconds per GB, against targets of 2,500 and 2.0. The slowest
sixth of the nodes got 0.69 to 0.78 of the mean share, against 0.8.

Two models at a sixth of that size (168 nodes, 47 segments, 341 MiB) have the same load on each link. One ran the real worker, protocol and pacing in virtual time, where computation is
free. The other ran real processes on 6 cores.

### The share

The virtual time reproduces it. Both suspects contribute, the pacing about 0.05 and the single call of an unmeasured target about 0.02, because each lengthens the first writes. But the share was marginal
without them. The writes' quarter of the budget was full from the first second to the last, while as many bytes waited beside it. A piece that waited for that memory counted as a queue of its target,
and one queued piece makes a slow node look 620 ms late. So the balancer gave its pieces away while its link was idle. The suspects are unchanged.

| Virtual time, three seeds | Seconds | Share |
|---|---|---|
| 6e94297b | 5.9, 6.1, 5.9 | 0.71, 0.78, 0.80 |
| The same with two calls for an unmeasured target | 6.0, 6.2, 6.0 | 0.75, 0.80, 0.80 |
| The same with only the pacing disabled | 5.5, 5.8, 6.0 | 0.76, 0.83, 0.83 |
| Writes borrow up to a further quarter | 5.5, 5.4, 5.7 | 0.77, 0.79, 0.87 |
| **Also, a queue is free up to 400 ms, and costs three times its excess** | 5.5, 5.4, 5.4 | 0.86, 0.86, 0.81 |
| Not adopted: the excess costs once | 5.7, 5.7, 5.6 | 0.92, 0.85, 0.87 |
| Not adopted: free up to 250 ms, then twice | 5.4, 5.4, 5.4 | 0.82, 0.81, 0.82 |

A borrowing write adds no memory, because its piece was counted already. It only cannot be spooled. So once a job has waited 500 ms, the calls that are older than 2 s are canceled down to their own limit.
A first version borrowed only for calls that were predicted to be short. It needed a second counter, and gave the same times.

On 32 idle cores (AMD EPYC without AVX-512), alternately:

| | 6e94297b | With both changes |
|---|---|---|
| Share of the slowest sixth | 0.87 (a first run on a new machine), 0.76, 0.74 | 0.82, 0.86, 0.83 |
| Useful MB/s | 1,613, 1,874, 2,008 | 2,000, 1,861, 2,019 |
| Worker's CPU-seconds per GB | 4.07, 3.35, 3.25 | 3.20, 3.26, 3.29 |

### The rate

**The benchmark's machine is the limit.** In virtual time the storm moves 3,200 MB/s, and the real sixth 2,550 to 2,890 when multiplied by 6. At full size a segment costs the machine 640 ms: 190 in the worker,
157 in the nodes, 118 in the link emulator, and the rest is the idle load of 1,008 nodes. The steady 46 segments a second therefore use 29 of its 32 cores. The first read and the last writes add 2.2 s,
so 2,500 MB/s needs 61 a second, or 39 cores.

The worker's profile at a sixth of the size, with `GODEBUG=cpu.avx512f=off` on a loaded Xeon:

| Stage | CPU-seconds per GB | Floor | What remains |
|---|---|---|---|
| SHA-256 | 0.85 | 0.44 | The kernel is the same. The floor is from a core without a busy sibling thread |
| Coding | 0.57 | 0.27 | The same, and 12% of further pieces |
| AES-GCM | 0.27 | 0.27 | |
| Copies | 0.25 | 0.08 | `crypto/tls` copies each record in and out |
| Page clearing | 0.13 | 0 | The first use of the heap. No buffer is cleared for its reuse |
| System calls, scheduling and the rest | 0.78 | 0.35 | About 100 read calls a segment. The loopback's receive path is a third of it |
| Total | 2.85 | 1.4 | |

| Not built | Estimated gain | Why not |
|---|---|---|
| Verify only the outputs, which implies that the inputs were right | 0.4 | Service reports would count unverified bytes, and a failure needs the inputs that the outputs have replaced, or a second read. One bad node would end the gain |
| Store all 80 piece roots with each piece | 0.08 | New formats of the nodes and of the protocol |
| An additive FFT | None | About 4,300 vector operations for a column, against 3,500 |
| A record layer of our own | 0.15 | It would replace `crypto/tls` after the handshake |

**A wrong lead:** the first real runs ended with 3 s of writes to one slow node. Their fleet was being vetted, so the first vetted nodes got a piece of every segment. `--calm 14s` removed that.

### The floor on that machine

The floor of 1.4 above came from a core without a busy sibling thread, and the storm fills all 32 threads. `BenchmarkRepairStages` in `internal/coding/segment` runs only a repair's arithmetic, on cold memory and without
any transfer. These are medians of three alternating runs on the benchmark's EPYC. The stages that did not change show the noise.

| CPU-seconds per GB | One thread: 44c2fd4f; f690a14b | 32 threads: 44c2fd4f; f690a14b |
|---|---|---|
| Verify 29 pieces | 0.24; 0.24 | 0.33; 0.32 |
| Code and hash 24 pieces and their neighbors | 0.56; **0.48** | 0.83; **0.80** |
| AES-GCM of both | 0.23; 0.24 | 0.39; 0.40 |
| Total | 1.03; 0.96 | 1.55; **1.52** |
| The storm's worker, two runs each | | 4.36 (a first run on a new machine), 3.51; 3.41, 3.44 |
| Its MB/s | | 1,587, 1,873; 1,900, 1,724 (the host was contended) |

**Both targets are missed, and the storm's gain is within its noise.** A target of 2.0 leaves 0.48 for all but the arithmetic. The socket calls and the copies of `crypto/tls` alone take 0.47 on the Xeon below.

This is `perf` on four loaded cores of that Xeon, with `GODEBUG=cpu.avx512f=off`. The first run had 140 nodes and 2.3 GB, and the second 504 nodes and 7.4 GB, which fills the memory budget. They are single runs, and the host's load
moved the same code by 25% between others, so AES-GCM serves as the control.

| CPU-seconds per GB | Before | After | What it is |
|---|---|---|---|
| SHA-256 | 0.91 | 0.81 | 0.43 for the inputs. The outputs are now hashed in full batches across stripes: alone, that took a rebuild from 0.54 to 0.48 with AVX-512 |
| Coding | 0.51 | 0.37 | [Products in the subfield](erasure-kernel.md#products-in-the-subfield). With their hashing, the discarded neighbors are about 0.08 |
| AES-GCM | 0.28 | 0.26 | |
| System calls and interrupts | 0.27 | 0.27 | A read has 20 KB on average, and a write 44 KB. Writes are 0.15, with the loopback's delivery |
| Copies, and the rest of `crypto/tls` | 0.20 | 0.20 | 0.12 is the one pass from or to cold memory |
| Planning, reviews, frames and pacing | 0.22 | 0.21 | No function has over 0.04 |
| Page faults and clearing | 0.12 | 0.05 | The first use of the heap, so the longer run explains the difference |
| Collection and allocation | 0.06 | 0.06 | 5 collections during the repair |
| Scheduler and stack growth | 0.10 | 0.04 | A verification now fits in a stack of 16 KiB. Calls also [end their goroutine](small-call-cost.md) earlier, and the two were not timed apart |
| Total | 2.68 | 2.27 | With AVX-512 and GFNI, the first run took 2.15 |

The arithmetic is 1.44 here and 1.52 on the EPYC, but the rest is 0.83 here and **1.9 there**. That machine was not profiled. The link emulator does no arithmetic, and it costs the same 2.3 times as much there: 120 ms a segment
against 52. So the inference is that system calls, wake-ups and cold caches cost that much more among 1,008 processes on that machine, and that the worker has no further stage. With 32 scheduler processors on the four cores, the worker's
scheduling rose by under 0.1.

**The rate** needs a quarter less of the whole machine's CPU time. That is 680 ms a segment: 200 in the worker, 165 in the nodes, 120 in the emulator, and 195 of idle load. Removing all of the worker's time above its arithmetic would save 110.

| On the Xeon, in CPU-seconds per GB | Composition |
|---|---|
| Nodes, 2.5 | SHA-256 0.45, AES-GCM 0.30, sockets 0.30, copies and TLS 0.32, tmpfs 0.37, wake-ups 0.33 |
| Emulator, 1.04 | 0.71 in system calls, of which 0.24 are its two copies |
| Idle load, 5 ms a second for each node | Over half is the coordinators and the gateway. An eighth is TLS handshakes between nodes and coordinators, under the short intervals of a local cluster |

| Tried without a gain | Result |
|---|---|
| Reads of up to 128 KiB into a pooled buffer below TLS | 2.55, 2.95 and 2.62 against 2.09, 2.49 and 2.66. It adds a copy, and the read calls were only 0.10 |
| Raw system calls in the emulator | 46, 58 and 48 ms a segment against 45, 57 and 60. Both changes together had won three pairs in a row by 4 to 14%, which these runs did not confirm |
| Prefetching in the kernel of two SHA-256 lanes | 0.45 against 0.47, within the noise |
| **A wrong lead:** the collector runs continuously at the memory limit | With a sixth of the budget it ran 8 times a second and took 0.14. That was the model's small headroom: with the real budget it takes 0.03 |

| Not built | Estimated gain on the Xeon | Why not |
|---|---|---|
| Hash only 29 pieces of the codeword: the outputs, and enough inputs. Any 29 that match imply that all inputs were right | 0.4 | It leaves the holders' proofs unchecked, and has the faults of verifying only the outputs |
| Do not hash an output whose root a source's path contains, since its target verifies it | 0.2 | The worker would send unverified pieces, and would have to hash a refused one to tell an inconsistent upload from a lying node |
| A record layer with VAES, which encrypts from and to the pieces' own memory | 0.25, and as much in the nodes | It is cryptographic code of our own. This machine's kernel has no TLS support |
| Pass a large frame to TLS without the batch's copy | 0.02 to 0.05 | A payload may be referenced only under the sender's mutex |
| `splice` in the emulator | 0.24 of the emulator's | Every chunk in transit would need a pipe |

Even the first and the third together would leave an estimated 2.7 on the EPYC.

### The collector and the limit on leases

**The machine was not the limit**, although the sections above infer that. `perf` on the benchmark's EPYC showed 9 to 12 of its 32 cores idle throughout the repair. The worker used 7 or 8, the nodes 9 and the emulator 5.
A trace of each job, each call and the worker's memory found two causes.

| Cause | Evidence | Change |
|---|---|---|
| The heap stood at its limit. A response of one to eight ranges had one of many size classes, and none was that of the rebuilt ranges, so each class kept its own peak of idle buffers | 19 collections in 9 s. Each traced one took 115 ms, during which goroutines waited in assists, also with mutexes held. With `GOMEMLIMIT=8GiB` the rate rose from 1,788 to 2,076 MB/s, and the CPU-seconds per GB fell from 3.0 to 2.6, at a peak of 3.6 GiB | Each range is received into a buffer of its own, which a rebuilt range then reuses. 3 collections remain |
| A [saturated worker](repair-tail.md) leased only one second of work, and counted rebuilt segments, whose slowest write takes longer than that. v0.3.0 has no such limit | Doubling the budget gained nothing (2,063 MB/s): 800 of its 2,816 MiB were granted, and no job waited. On a contended host, the limit held for 30 to 100% of most seconds | Rebuilt large segments do not count. The limit then never held |

[Hedging the last writes](repair-worker.md#the-last-writes) shortens a sixth of this storm by 7% in virtual time. The second change was not timed by itself, because the host was contended during that comparison.
These runs alternated on 32 idle cores, with the same `nimbara-lab`, and passed their verification:

| | ad2f78fe | 12b6b497 | Target |
|---|---|---|---|
| Useful MB/s | 1,832, 1,762, 1,742 | 2,237, 2,186, 2,360 | 2,500: **missed** |
| Worker's CPU-seconds per GB | 3.33, 3.34, 3.42 | 2.57, 2.73, 2.60 | 2.0: **missed** |
| Worker's peak, MiB | 2,394, 2,386, 2,394 | 2,304, 2,353, 2,307 | 2,560: met |
| Share of the slowest sixth | 0.86, 0.89, 0.90 | 0.71, 0.75, 0.68 | 0.8: **missed** |

The last rate is derived from the run's `time_over_links`, because its line was truncated. Before the changes, two traced runs moved 1,799 and 1,788 MB/s, with shares of 0.80 and 0.91.

**The share fell.** With `--calm 5s` the repair coincides with the fleet's vetting: in a traced run, 946 nodes were unvetted at its start and 147 at its end. The first vetted nodes are drawn for most pieces, which
a slow link cannot carry, and a shorter repair leaves it less time. One run with `--calm 20s` had a share of 0.89 at 2,282 MB/s. In virtual time, hedging costs 0.05 of the share, and a seventh less time costs 0.09.

The hedging was then reverted. Three runs of 3a51048f moved 1,901, 2,143 and 2,164 MB/s, at 2.97, 2.59 and 2.53 CPU-seconds per GB, with shares of 0.78, 0.73 and 0.73.

**What remains.** The same storm takes 4.5 s in virtual time, and 7.3 to 7.9 s on that machine. There, 100 to 500 goroutines of the worker are runnable while it gets 7 cores, and a rebuild of 46 ms lasts 100 to 140.
The kernel's autogroups give its 32 threads together the weight of one node, which is the probable cause; the harness is unchanged. Of its 2.6 CPU-seconds per GB, 1.3 are hashing, coding and AES-GCM, 0.7 system calls and 0.2 copies.

| Tried or considered | Result |
|---|---|
| A free queue of 700 ms, or three times the cost of a surplus | The share rose from 0.77 to 0.78 in virtual time |
| 1,024 transfers from the start instead of 64 | The first second's reads waited as long, on a contended host |
| One arena for all large buffers | Not built. One pending piece would pin a whole slab |
| `SO_RCVLOWAT` for the rest of a frame | Not built. The emulator already delivers half a frame at once, so this benchmark cannot show its gain |
| The gateway's CPU time for a GET of 32 MiB, which uses the new buffers too | 96, 106 and 108 ms against 96, 109 and 109 at 8ce72b3c, on a loaded Xeon |

## Pieces that are coded only for their roots

The path of an output has the root of its sibling. If that piece is not read, it must be rebuilt. A background read now takes 40% of the predicted time of such a holder, until it has one
range. A small piece gets that preference only at a node that has a call anyway.

| Coded pieces for each output | Before | With 60% | **With 40%** | Floor |
|---|---|---|---|---|
| 32 MiB, virtual time | 1.18 | 1.13 | 1.12 | About 1.1: the siblings on offline nodes |
| 29 KiB, 400 nodes | 1.45 | 1.29 | | 1.20, simulated |
| 29 KiB, 14 pieces a call | 1.46, simulated | | 1.38 | |

With 400 nodes, rebuilding fell from 30 to 27% of the worker's CPU time.

## Hashing of small segments

A rebuild checked the 29 paths of its sources again, one hash at a time. It now records them, and hashes the at most 81 nodes of the tree level by level, 16 at once. The result must be the segment root.
Messages of up to 119 bytes take one call of the kernel, and piece roots are hashed together. The three were timed together, as the best of 7 runs on a loaded Xeon:

| µs, before and after | AVX-512 | Without |
|---|---|---|
| Hash 29 inputs and rebuild 32 pieces | 119, 97 | 148, 133 |
| Verify 256 pieces | 387, 322 | 551, 507 |
| Encode 29 KiB | 121, 101 | 170, 165 |

**Rejected:** the kernel of two lanes for calls of 2 to 7 pieces. It gained 15% with 6 pieces, nothing with 2, and lost 6 to 17% with 3.

## The wide fleet

With 20,120 nodes and 16 workers, the run took 40 s. Its calls were near their design: 2.4 gets and 0.3 puts a segment in a local storm of the same proportions. But one worker finished no segment for 15 s,
and 21,000 in its last 7 s.

| Cause | Change | Measured locally, one run each |
|---|---|---|
| Planning 7,200 reads took longer than the 500 ms for which they count as first reads. They then went ahead of all writes, and three batches waited in memory | The period starts after the submission | These three together, with batches of 6,900 on a starved worker: 26.4 s and 0.59 partial commits a segment before, 22.6 s and 0.20 after |
| A segment's pieces were spread over all 550 targets of its batch, so none ended before the last calls | Each run of jobs has 96 targets of its own | |
| Each receipt moved a segment behind those without one | A small segment that is not urgent keeps its position | |
| With writes first, the worker's CPU was the limit during the reads and its rate during the writes | Each gets half of the rate while both wait. The pieces that wait delay the next lease, and a slow setup advances it | 16.2 s before and 15.5 s after, where the rate allows 13.1. The earlier lease alone gained nothing |
| A response of 20 KB left as a probe and several slices, each acknowledged | A node sends up to 40 KiB whole. On an uplink of 4 Mbit/s a customer can then wait 80 ms instead of 32 | 6.6 write system calls a segment before and 4.0 after, for 2.8 calls. The nodes took 0.56 and 0.37 ms |
| Urgent calls and audits waited for the window of small calls behind all of a batch's. This is from reading the code | They go first | Not measured |
| Collection took 14% of the CPU time, with 25% of headroom | 60%, within the same 64 KiB a connection | Not measured |
| Each completion visited all calls of its batch: 1.7% | Beyond 512 calls, the review does | Not measured |
| Each call grew a stack of 16 KiB and cleared 12: 5.3% | 8 KiB for a small call, and nothing is cleared | 3.6% |

The next run of that size took 28.6 s at a p99 of 198 ms, against 39.9 s and 828 ms. It also had changes to the coordinators, the pool and the pacing, and quieter machines are possible. Its 126 urgent segments
needed 13.3 s. About 6 of those are the detection and 3 the age of the observed scan. An urgent segment waited a further second for its slowest target, so the receipt that ends its urgency now makes the commit due in 200 ms.

**Rejected:** adding 50 ms to every prediction of a batch, so that noise would not outweigh the preference for nodes that have a call. A batch of 600 segments made 950 instead of 980 calls.

## Against ad2f78fe

Both storms ran alternately on 32 cores of an overloaded host, so **the ratio is not established**. Every run passed its verification.

| Run | Wait for the host's CPUs, s | 29 KiB: segments a second; customers' p99, ms | 32 MiB: MB/s; CPU-seconds per GB; slowest sixth |
|---|---|---|---|
| ad2f78fe | 3,894 | 5,658; 361 | 1,134; 4.24; 0.96 |
| 47c51f2f | 3,211 | 2,769; 296 | 1,055; 4.48; 0.97 |
| ad2f78fe | 1,617 | 8,977; 214 | 1,449; 4.36; 0.95 |
| 47c51f2f | 778 | 10,595; 85 | 1,507; 3.89; 0.98 |
| ad2f78fe | 1,378 | 6,336; 255 | 1,345; 3.71; 0.90 |
| 47c51f2f | 183 | 13,464; 59 | 2,100; 3.15; 0.91 |

In the second row, the background rate stayed near its minimum for over 10 s. The last run repaired 21,000 small segments a second between its start and its end, at 0.45 ms of the worker's CPU time each.

## Limits

- A worker's first reads start over a second after the lease of a full batch, because one goroutine places and plans it.
- The delivery is still one goroutine. It takes about 25 µs a segment, which allows 40,000 a second.
- A worker whose rate exceeds its CPU has over 20,000 goroutines, and an urgent call waits for a processor behind them.

A later comparison of the 29 KiB storm, ad2f78fe against 1eb259af, gave 6,324, 6,740 and 14,059 segments a second against 7,086, 12,729 and 14,008. Only the last pair had an idle host
(waits of 14 and 1 s), and there the rates are equal.

# The repair worker on real links

## Decision

The worker leaves flow control to the [transfer scheduler](transfer-scheduler.md), and keeps four policies:

- It replaces the inputs of each 128 KiB range by its outputs, and frees each output at its receipt.
- It leases until 8 s of work wait for their first range, or 30 s are unfinished, separately for urgent, normal, move and background work.
  Batches grow with the fleet.
- It exchanges a busy target for an idle peer, and reverses the exchange later.
- It assesses running jobs again when the fleet changes, and serves the urgent ones by lowest health.

[The rules](#the-rules-in-detail) are below. The measurements here precede [the separation of rebuilding from delivery](repair-delivery.md).

## Problem

a299222 was tuned for kilobyte pieces on loopback. With 32 MiB segments on `internet` links it repaired about 200 MB/s. It held inputs
and outputs together within a fixed 448 MiB, and its put window mixed the latencies of links that differ tenfold. On `slow` links its
timeouts measured duration, so it repeated transfers that were making progress.

The floor is Little's law. 1,700 MB/s is 28 jobs a second. A job holds up to 34 MB, for 0.6 s of reads and about 1 s of writes, so it
needs at most 1.5 GB. The slowest sixth of the links carries 357 MB/s, which allows about 4,600 MB/s at equal shares.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Memory | Outputs are pooled blocks that replace a range's inputs | Overwriting the input buffers has the same peak, but they belong to responses that other jobs share. Not built |
| Targets | Placement draws, and a per-node surplus is a cost beside the queue delay | Random targets leave a tail on the unluckiest slow node (1,408 against 2,396 MB/s in the prototype). A cap of 1.1 times the mean ignores that subnets and regions have unequal shares. Not built |
| Lease size | Follows finished work, after an initial allowance that decays | Always filling the budget: 32 workers would lease 64 GB from a fleet that sends 46 MB/s, and miss the 10-minute commit deadline. Not built |
| Urgency | A lease loop, a memory reserve and a pacer class of its own | Canceling running jobs discards their reads, and after an outage those jobs are usually the urgent ones. Not built |

## What each change gained

`storm --nodes 1008 --segments 300 --size 32MiB --links internet`, 32 cores without GFNI, single runs. The host had other tenants,
so each row gives the seconds for which the virtual CPUs waited during the whole run. Only rows with a similar wait are comparable.

| Build | MB/s | Worker CPU-s/GB | Slowest sixth | CPU wait |
|---|---|---|---|---|
| Initial backlog of 1 GiB | 616 | 5.77 | 0.92 | 1,055 |
| 4 GiB | 1,736 | 4.05 | 0.95 | 118 |
| 4 GiB, 8 alternatives, surplus at twice the cost | 1,525 | 4.10 | 0.94 | 203 |
| 4 GiB, with the [AVX2 kernel](erasure-kernel.md#without-gfni) | 1,953 | 3.28 | 0.82 | 2 |
| The same with 40 customer requests a second | 1,970; 1,529 | 3.38; 4.17 | 1.00; 0.96 | 29; 1,622 |

With 4 GiB, only one or two jobs started in the second second, so the allowance is now 8 GiB. The balancer was never measured
switched off on real processes. The worker's profile is 27% SHA-256, 21% coding, 13% system calls, 11% AES-GCM and 7% copies.

## Against a299222

The same storm, alternately. The runs of a299222 skipped the final verification; those of 464e4b6 passed it.

| Round | a299222, MB/s | 464e4b6, MB/s | Peak MiB | CPU-s/GB | Slowest sixth | CPU wait |
|---|---|---|---|---|---|---|
| 1 | 190 | 1,976 | 2,268 | 3.54 | 0.87 | 44; 14 |
| 2 | 172 | 1,835 | 2,424 | 4.27 | 0.91 | 4; 41 |
| 3 | 176 | 1,869 | 2,349 | 3.98 | 0.92 | 6; 44 |

The allowance of 8 GiB shows no gain over 4 GiB. The CPU cost is above the earlier 3.3, and this build was not profiled. It rises
with the CPU wait, but a fuller budget also leaves the garbage collector less headroom, which is the next thing to test.

## Failures and wrong guesses

- **Nodes that are about to be marked offline.** The first jobs of a storm read for over 2 s, and later ones for 0.6 s. An outage is
  recorded node by node, and a stall takes four mean latencies to detect. Jobs now cancel their calls when the fleet changes.
- **Hopeless jobs blocked everything.** With 48 wiped nodes, three unrecoverable segments waited 30 s for offline holders, their last
  resort, and filled the backlog. Time to safe was 1.76 times useful bytes / limit. Offline holders are no longer asked, and a backlog that
  starts no transfer for 1 s is written off. That gave 1.14, in a run without the first one's light customer traffic.
- **Order under a limit.** `faults` reported healthier segments starting first. I blamed batches that were still dialing, and made the
  lease loop wait for them. The transfers were piece challenges, which the check counted as repair. The wait was reverted.
- **The emulator's bypass.** A connection that is opened during the preload measures no round trip, so `storm` resets all of them.
- **Useful bytes.** A repair now leaves the slots of an offline region listed, so it writes fewer pieces than `minimum_bytes` assumes.
  A rate from `minimum_bytes` would be 15% too high, so `useful_bytes` comes from the records before and after.

## Kilobyte pieces became slower

`storm --nodes 400 --segments 100000 --calm 5s` with traffic, alternately, in segments a second:

| Round | a299222 | 39f30a9 | CPU wait |
|---|---|---|---|
| 1 | did not end within 140 s | 6,640 | 1,088; 316 |
| 2 | 13,007 | 11,464 | 2; 2 |
| 3 | 15,268 | 10,680 | 1; 3 |

That is 22% less in the quiet rounds, where the target allows 10%. Two causes were measured:

- The first 2 s repair 11,000 segments instead of 20,000. The first batches read for 0.6 to 1.5 s, and later ones for 0.3 s. The
  likely reason is that the scheduler waits at least 250 ms for a frozen node, where the old worker waited 100 ms.
- The worker takes 0.56 ms of CPU a segment instead of 0.45. A piece is now verified with the others from its node, and later
  coded with the others of its segment, so it is loaded into the cache twice, and its path is hashed twice.

`GOGC=100` halved the peak memory and saved no CPU. 3,000 jobs in progress beat 8,192 on a noisy host (5,865 against 4,120, and a
customer p99 of 179 against 496 ms), hence the limit of 4,096; that was not repeated on a quiet one.

### Profile

`storm --nodes 140 --segments 8000` with one customer request a second, on a shared host with GFNI and a load average near 200.
One profile of 515 samples, which includes the growth of the heap:

| Part of the worker | CPU |
|---|---|
| Sending and receiving, with TLS | 23% |
| Rebuilding | 14% |
| of which output buffers; the second hash of the paths | 2.7%; 1.7% |
| Verifying the pieces that were read | 12% |
| Reviewing slow calls | 4.7% |
| Recording receipts | 4.5% |
| Stack growth, within these and other parts | 3.5% |

**Verifying in the rebuilder, as a299222 did, was not built.** The scheduler already hashes 16 pieces at once, and the data must be
hashed in either design, so the estimated gain is 5% of the worker's CPU. The scheduler would have to return unverified ranges, and
its service reports count verified bytes.

Two smaller costs were removed. Each had 1.2% of the samples, and they overlap:

- The scheduler hashed each piece root again after `VerifyPieces`, which now returns it. The worker took 0.670 ms a segment before and
  0.667 ms after, in one run each, which is within the noise.
- `hashLevels` was inlined, which gave `hashSubtree` a stack frame of 9 KiB even for one leaf. Its removal was not timed.

Neither closes the gap. A third run logged every call, and did not confirm that frozen nodes cause the slow start: the calls that ended
because their node was marked offline did so within 250 ms of the first read, and the own-link limit rose from 29 to 1,800 in about 100 ms.
Instead, the first seven groups ran in step: they read until 0.7 to 1.0 s, started to write at 0.8 to 1.1 s, and ended at 1.5 to 1.7 s.
Two later groups took 0.2 and 0.4 s from their start to their first read. `placeJobs` shares the core limiter with coding, which may be the
cause. The overloaded host distorts all of these times, so the next step is the same trace on a quiet one, with `maxBacklogJobs` at
4,096 and at 8,192.

### The causes: page faults and four batches in progress

A trace of every group, and `perf record -e cpu-clock -g` on the worker, showed three things. Go's profiler had hidden the first,
because it charges a page fault to whichever function touches the page.

- **Page faults were 29% of the worker's CPU time** in a storm of 28,000 segments. a299222 limited its heap to 896 MiB. With a budget
  of 2 GiB and `GOGC=400`, 650 MB of live memory grow the heap to about 2 GB. A page cost about 16 µs on these virtual machines.
- **Four batches ran in step.** A batch has 1,200 jobs, so the end of one brought the backlog below 4,096, and all four lease loops
  leased at once. They read together, coded together and wrote together.
- **Target selection waited for a core behind coding**, for up to 390 ms on a loaded machine, and blocked its lease loop. It needs
  about 15 ms for a batch, so it now runs on the group's goroutine.

A patched lab restored 60,000 segments before each run, with the default traffic, on 32 idle cores without AVX-512. Every row has the new
backlog rule, the selection without a core, and pooled request arrays, which had been a quarter of the garbage. Those three were not timed apart.

| Variant, cumulative | Segments a second, two runs | Worker's CPU, ms a segment |
|---|---|---|
| 4,096 jobs | 5,465 (contended host); 10,410 | 0.78; 0.59 |
| [Two hash lanes](#the-cpu-cost-of-large-segments), and each further lease loop needs more room | 9,397; 9,833 | 0.54; 0.53 |
| 8,192 jobs | 10,184; 11,015 | 0.55; 0.56 |
| **Huge pages** | 11,756; 12,979 | 0.48; 0.47 |
| Not adopted: `GOGC=100` | 11,446; 12,857 | 0.52; 0.49 |
| Not adopted: 12,288 jobs | 10,029; 13,697 | 0.52; 0.48 |

**A wrong guess:** separating the lease loops was expected to be the main gain. It made the progress even, but no faster, since the
loops' overshoot had added jobs. It stays because it bounds that overshoot, which would be 11,600 jobs with the batches of a large fleet.

### The result

The unpatched lab ran alternately on 32 idle cores. Every run passed its verification, without a failed request. Each round of 69a09b7 also
ran the storm of 32 MiB segments.

| Figure | a299222 | 69a09b7 |
|---|---|---|
| Wait for the host's CPUs, s | 112, 2, 7 | 20, 2, 4 |
| 100,000 segments of 29 KiB: segments a second | 10,498, 13,967, 13,804 | 10,082, 12,136, 13,056 |
| Worker's CPU, ms a segment | 0.53, 0.46, 0.47 | 0.50, 0.48, 0.46 |
| Nodes' CPU less the calm rate, ms a segment | 0.82, 0.53, 0.47 | 0.70, 0.65, 0.51 |
| All CPU with the traffic's, ms a segment | 2.66, 2.07, 2.09 | 2.74, 2.37, 2.19 |
| 300 segments of 32 MiB: useful MB/s | | 1,764, 1,920, 1,459 |
| Worker's CPU-seconds per GB | | 3.70, 3.16, 3.21 |
| Worker's peak, MiB | | 2,387, 2,395, 2,394 |
| Share of the slowest sixth | | 0.89, 0.85, 0.84 |

The medians differ by 12%, which still misses the target of 10%. The worker now costs what it did, and is a fifth of the machine's CPU time. The rest of the
difference is in the other processes, and was not profiled.

### Large fleets

With 20,000 nodes, a batch of 64 MiB reads under three pieces a call. A batch now has 8 KiB for each node of the fleet, which gives
about six. To imitate that, a patch limited the read calls to 800 nodes, and the worker had 3 cores of a loaded machine:

| Pieces a call; jobs | Segments a second | Worker's CPU, ms | Nodes' CPU, ms |
|---|---|---|---|
| 3; 4,096 | 2,277; 1,907 | 1.02; 1.08 | 1.92; 1.69 |
| 6; 8,192 | 2,660; 2,518 | 0.96; 0.91 | 1.41; 1.47 |

Calls to one node share system calls there, which they cannot do in a real fleet. With 20,000 real nodes, a worker of 4 cores went from
about 800 to 1,150 segments a second, in one run each. That includes huge pages and a fix of the pool's eviction. It used 2.4 cores, of which garbage
collection took 21% and dials 12%, and its batches still ended together.

- In profiles from 20,000 real nodes, building the target policy took 4 to 8% of a worker's CPU time, and selecting targets 3%. A policy now
  lasts 1 s at that size, and a group keeps its subset. The gain was not measured.
- **Rejected:** sending the small calls of an uncapped session without a goroutine each. Stack growth had 8% of the samples, but
  with two pieces a call the worker took 1.37 instead of 1.09 ms a segment (one run each). System calls rose from 8% to 27% of its samples.

## The backlog of slow jobs

The first rule allowed 256 MiB plus the work of the last 4 s. By Little's law, jobs that take T > 4 s then reach 256 MiB / (T - 4 s),
however idle the links are. The rule could not tell a slow job from one that waits behind others.

| Option | Verdict |
|---|---|
| Allow 30 s instead of 4 | Not built. Under a bandwidth limit, 30 s of work would be leased ahead of segments with a lower health. |
| Count only the bytes that have not been sent | Not built. A job's later ranges wait behind its own first ones, so this only moves the threshold. |
| **Bound the jobs that have not ended a read, and all jobs by 30 s** | Link queues are ordered by a job's age, so its first range measures the queue. A job that a later one overtakes no longer counts. |

`backlog_test.go` simulates jobs of 60 MB and 8 s on idle links, with one lease loop:

| MB/s | First rule | Now, at least 95% of |
|---|---|---|
| Normal repair | 89 | 420, the memory's limit |
| With a limit of 100 MB/s | 73 | 100 |
| Background repair; moves | 26; 23 | 134, their memory's limit |

**Real processes showed no gain** at the size that one machine holds: `storm --links slow --nodes 600`, single runs on a loaded machine.

| Useful MB/s | First rule | 2 s may wait | 8 s may wait |
|---|---|---|---|
| 220 segments of 32 MiB | 351 | 330 | |
| 130 segments of 64 MiB | 292 | 274 | 294 |

Those jobs took only 4 and 6.5 s, and the first rule's four lease loops each exceeded its limit by one job. Two seconds were too few:
jobs that share some holders wait for each other while a third of the links are idle.

## A suspected regression of the rate

The medians of the storm with 32 MiB segments fell from 1,869 to 1,764 and 1,599 MB/s, each on another machine. So cab667a, whose manual
had the first figure, and 840cb3c ran alternately on one machine, with 269 to 285 injured segments and without the verification.

| Build | Time to safe, s |
|---|---|
| cab667a | 13.4 (beside other load), 13.2, 14.1, 10.3 |
| 840cb3c | 11.5, 10.1 |
| 840cb3c with the earlier estimate of the round trip | 11.4, 12.9, 12.0 |

That shows no regression between those commits, and neither reached 1,700 MB/s there. It does not cover 464e4b6, which measured 1,869.
At 840cb3c, few jobs end in the first 2 s, and about 55 a second in the next 4. Every segment has been repaired after 8 s, and the last
jobs end 2 to 3 s later. So the start and the last jobs take about two fifths of a run. What those jobs wait for was not traced.

## The CPU cost of large segments

A useful GB is hashed once and encrypted or decrypted once, and 24 of its 53 pieces are coded. No byte was hashed twice, and only
new heap was cleared. Without AVX-512, the shares were hashed one by one, and each round of SHA-256 waits for the previous one.
Interleaving two shares hashes 2.1 instead of 1.4 GB/s. It also lets such processors batch their MACs, which takes 70 instead of 193 µs in
`BenchmarkSignCall`.

The profile is from the storm with 1,008 nodes, on 12 cores of a loaded machine with `GODEBUG=cpu.avx512f=off`. The floors of hashing
and coding are one-core benchmarks on that machine. AES-GCM and the socket calls are library and kernel code, so their floor is taken as measured.

| CPU-seconds per GB | Measured | Floor |
|---|---|---|
| SHA-256 (1.0 with one lane, in a run with 400 nodes) | 0.61 | 0.48 |
| Coding with AVX2 | 0.38 | 0.27 |
| AES-GCM | 0.31 | 0.31 |
| System calls, with the loopback's receive path | 0.38 | 0.38 |
| First use of 2.3 GB of heap | 0.53 | 0 in a long repair |
| Copies into frames and out of TLS records | 0.12 | |
| Scheduling, reviews, collection and the rest | 0.54 | |
| Total | 2.87 | 1.44 |

Huge pages did not remove the cost of new heap on that machine: clearing a page took as long per byte, presumably because the host has to supply it.
Prefetch instructions in the AVX2 coding kernel gained nothing (3.6 to 4.2 GB/s on cold buffers against 3.7 to 3.8), and were reverted.

### Larger read calls

A call had one range of 128 KiB, so a segment of 32 MiB needed 245. A background call now fills 100 ms of its link, up to 1 MiB, which makes about 100. These are single runs
of `storm --nodes 140 --segments 100 --size 32MiB --links internet` on five cores of a loaded Xeon with AVX-512.

| Worker | CPU-seconds per GB | Hashing, coding and AES-GCM | Reviews | Stack growth | Peak MiB |
|---|---|---|---|---|---|
| Before | 2.36 | 44% | 6.8% | 4.7% | 1,565 |
| Reviews every 100 ms, one growth of each call's stack, and the nodes' pacing | 2.37 | 44% | 5.4% | 3.4% | 1,776 |
| Larger calls | 1.93 | 47% | 2.2% | 2.3% | 2,264 |

The shares suggest that only half of the last gain is real. Foreground reads keep small calls: with larger ones, a read after a fall of four links' rates took 372 ms instead of under 300.

The storm with 1,008 nodes has not been repeated with the larger calls, so its 3.2 CPU-seconds per GB and 1,971 MB/s stand against targets of 2.0 and 2,500.

The pieces that are coded only for Merkle paths remain. By calculation about half are slots of offline nodes that a repair leaves listed, so reading more paths cannot avoid them. Storing all 80 roots with
each piece would remove them, and save about 5%, but changes the formats of the nodes and of the protocol.

### Random links

With `--links random`, repair took 2.6 to 4.5 times `time_over_links`, which assumes that all uplinks are busy throughout. They cannot be. A node has one piece of 40% of the segments, and each segment
needs 29 of its 48, so the fastest nodes run out of pieces while the slow ones supply the rest. No schedule is faster than the time T at which the sum of min(rate × T, held bytes) over all lines
reaches the bytes to read. `time_over_holders` uses that bound, with the links' final rates, and it is 2.0 to 2.3 times the other.

| `storm --nodes 140 --size 32MiB --links random --uploads 0 --downloads 0`, one run each | Safe, s | Over all links | Over the holders' bound |
|---|---|---|---|
| 100 segments, with link seeds 1, 2 and 3 | 24.5, 24.1, 22.8 | 3.09, 2.92, 2.56 | 1.51, 1.29, 1.22 |
| 30 segments, with link seed 1, before the larger calls | 9.5 | 4.52 | 1.93 |

With 30 segments and customers, three runs on 8 cores took 4.7, 5.0 and 4.2 times the links' time, and 2.1, 2.3 and 1.9 times the holders' bound. That bound was itself 2.2 times the links' time in each, so no schedule
can reach 1.6. In a traced run, the reads took 1.4 times the bound, and the last writes 2.5 s more.

The bound omits the links' outages and the last writes, which take about 2 s.

### The last writes

A model ran the real worker, protocol and pacing in virtual time, with the links and the customers of that storm. Its reads ended at 1.26 times the holders' bound, and the last write 2.8 s later. A piece takes 1 to 2 s on the
slowest downlinks, and two or three waited for each. That is too short for a straggler, and for the 3 s after which a queued piece moves.

**This was built in d64ff3f8, and reverted,** because it lowered the share of slow nodes by over a tenth. Without it, three runs of 3a51048f on 16 cores took 1.80, 1.82 and 1.92 times the bound.
Their shares were 0.33, 0.68 and 0.69, so the revert did not restore the 0.80 of ad2f78fe on 6 cores, and the cause of the rest is unknown. The figures below are with the change.

Once no job is left, a large piece that is predicted to need 700 ms more goes to a peer of its target that needs under half of that. A write in progress continues within the budget of duplicates. The balancer
records the exchange, and none is made beyond its deficit of 32 MiB. So the slow node gets the piece back in a later repair, unless the worker restarts first.

| Virtual time, mean of 10 seeds: before; after | Time over the holders' bound | Seconds after the last read | Share of the slowest sixth | Link bytes over useful ones |
|---|---|---|---|---|
| `random` | 1.78; **1.42** | 2.8; 0.8 | 0.86; 0.72 | 1.045; 1.041 |
| `random`, with a mean delay of 25 ms for the worker's packets | 2.13; 1.81 | | 0.83; 0.71 | 1.056; 1.055 |
| `home` | 1.46; 1.36 | | 0.91; 0.86 | 1.13; 1.13 |
| `slow` | 1.21; 1.21 | | 0.98; 1.04 | 1.08; 1.08 |

The model's builds before and after also differ in some changes for small segments. These real runs of `random` had `--calm 15s`. The three of each round ran at the same time, on separate cores of an idle EPYC.

| | ad2f78fe, 6 cores | 12b6b497, 6 cores | 12b6b497, 16 cores |
|---|---|---|---|
| Time over the holders' bound | 2.24, 1.95, 2.14 | 1.98, 2.11, 2.06 | 1.58, 1.50, 1.63 |
| Seconds until finished | 10.8, 8.5, 9.8 | 9.2, 9.0, 9.4 | 8.1, 7.6, 7.7 |
| Customers' read p50 over calm | 3.6, 3.9, 3.7 | 2.2, 2.5, 2.1 | 1.7, 1.6, 1.6 |
| Share of the slowest sixth | 0.80, 0.79, 0.85 | 0.72, 0.65, 0.72 | 0.63, 0.64, 0.58 |
| Honest nodes contained | 1, 0, 0 | 0, 0, 0 | 1, 1, 1 |

On 16 cores with `--calm 8s`, one run each of ad2f78fe and of the code before the change took 1.94 and 1.80 times the bound, with one contained node and none. The contained nodes were not traced. These links fail
for up to 6 s, and a local cluster's `audit.timeout` is 4 s. One run each of `slow` and `home` on 16 cores met their targets, with no contained node: a read p50 of 1.43 at 1.26 times the links' time, and a read p95 of 1.44 with 35.5 s to safe.

**The target of 1.3 is missed, and with 6 cores so is 1.9.** Without a free core, the worker and the emulator read late, and the nodes' pacers take that for a queue. In the model, such delays lower the use of a busy link from 0.9 to 0.7,
which presumably was the regression against the unpaced v0.3.0. Without them, the reads still take 1.26 times a bound that has no round trips, outages or customers.

| Tried in virtual time, and not kept | Time over the bound |
|---|---|
| Hedging from 400 ms, or while three jobs are left | 1.40 and 1.42, with shares of 0.65 and 0.62 |
| A first window of 200 KiB; moving a queued read for a gain of 5%; duplicating a read for a speedup of 1.3; no preference for needed roots | 1.40 to 1.42, against 1.42 and 1.44 for the unchanged code |
| With delays of 25 ms: a faster growth of the pacer's rate after a deep decrease | 1.80 against 1.81 |
| With delays of 20 ms: twice the pacer's margin for jitter, or a longer congestion before a decrease | 1.70 and 1.69 against 1.76, but the customers' read p50 rose from 2.5 to 2.9 times |

Acknowledging with the kernel's receive time would remove the worker's part of those delays. It was not built.

## The order of urgent jobs

Link queues served urgent jobs by age, so [a new one waited for 61 s](scenario-checks.md#time-until-urgent-work-starts) whatever its health.
They now compare the current health first. In `TestPromotedSessionsRunInTheOrderOfTheirCurrentHealth`, the newest of six jobs needed 5.9 s before,
and now meets its limit of 2.3 s. In `storm --links slow --nodes 140 --segments 30 --size 32MiB --set repair.urgent_threshold=52`, 27 jobs
with a health of 42 to 51 were leased within 0.3 s. They ended over 15 s, and none before a job whose health was more than 2 lower.
Each worker orders only its own jobs.

## Repair that stores nothing

Four seeds of `faults` logged every job. Their useful fractions were 0.88 to 0.92, so the 0.62 of an earlier seed was not reproduced.
Jobs read without storing for three reasons:

- 20 to 43 of the 91 nodes had just been stopped. Their targets were not yet offline, or were offline by the time of the writes, and
  so small a fleet has no others. These jobs had at most 0.64 MB of a run's 25 to 46 MB.
- Too few holders answered, for the same reason: at most 0.9 MB.
- The job was canceled. One such job, for a segment of 5 MiB, was planned with 11.6 of its run's 30 MB, and ended before its first range.

So the fraction can depend on when one large job is canceled. Nothing was changed.

## Slow links, limits and customers

These are single runs of `storm` on a machine with other work. A processor with AVX-512 and GFNI took 2.8 and 3.6 CPU-seconds per GB in two smaller runs.

| Run | Figure | Result | Target |
|---|---|---|---|
| `--links slow --nodes 108`, with 1, 8 and 32 workers | Time over what the links need | 1.19, 1.14, 1.15 | 1.6 |
| | Bytes on the links over useful bytes | 1.05, 1.04, 1.05 | 1.15 |
| `--links internet --nodes 140 --segments 30 --size 64MiB --bandwidth-limit 100MB`, with 25 requests of 1 MiB a second | Time over useful bytes / limit | 1.10 | 1.1 |
| | Time over `minimum_bytes` / limit | 0.94 | 0.90 |
| | Customer p99 over calm: during the repair; in the worst 10 s after the freeze | 1.7; 2.9 | 2 |
| `--links internet --nodes 160 --segments 60 --size 32MiB --bandwidth-limit 100MB --cheaters=48 --wipe`, which destroys 15 segments | Time over useful bytes / limit | 1.14 | 1.2 |

With the present backlog rule, 32 workers on slow links took 1.20 times what the links need. The run with 64 MiB segments took 1.089 times
useful bytes / limit. Of that, 1.042 is the [limiter's utilization](bandwidth-cap.md). The other 1.5 s do not grow with the repair: they
are mostly its last puts, which take a second on the slowest links.

### Targets below 64 KiB/s

If no put reaches 64 KiB/s, the worker attributes that to its own uplink and runs only a few at once. A node must have a downlink of 10 Mbit/s, which is 19 times
that rate, so nothing was changed. These are single runs in virtual time, with 50 segments of 4 MiB at a health of 36, and 104 targets:

| Downlink of every target, kB/s | 1,250 | 250 | 125 | 60 | 30 |
|---|---|---|---|---|---|
| Time of the repair, s | 4 | 16 | 32 | 1,314 | 2,348 |
| Written bytes / sum of the downlinks, s | 2 | 13 | 28 | 44 | 90 |

### Customer latency

Without a limit, customer p99 in the worst 10 s was 3.0 times calm in a run with 1,008 nodes, in which repair, nodes and gateway shared the cores.
Giving the worker its own cores does not meet the target of 2. With 400 nodes on `internet` links and 40 requests of 1 MiB a second, on a loaded machine:

| p50; p99, ms | Calm | Region frozen, before any repair | During the repair |
|---|---|---|---|
| GET | 44; 100 | 93; 643 | 182; 614 |
| PUT | 100; 202 | 186; 313 | 288; 616 |

With 1,008 nodes on an idle machine, and 8 of its 32 cores for the worker alone, the p99 was 215 ms calm, 456 ms during the repair and 630 ms in the
worst 10 s. That one run repaired 2,151 MB/s at 3.00 CPU-seconds per GB, and the worker peaked at 2,500 MiB.

Each cell of the table has only 37 to 298 requests. The worst reads precede the repair: a download waits for a frozen holder until a duplicate is
predicted to be twice as fast, and 15% of the substitutes are frozen too. Only reading spare ranges in advance would avoid that, against the target of
1.1 for bytes on the links. During the repair, the scheduler keeps 100 ms queued in each direction of a link, and a request waits for the
slowest of 29 links. By calculation that alone adds up to 200 ms to a calm 100. A shorter queue for background calls was not tried.

## The rules in detail

1. Each shard leader reports a histogram of its queue to the control leader.
2. A worker asks the control leader for a batch of at most 64 MiB, or 8 KiB for each node of a larger fleet, and leases the segments from the named shards. The
   shard leader reads each record again and drops those that need no work.
3. The worker selects targets, and reads nothing if they are too few. It reads each 128 KiB range of a segment's pieces from the
   29 online holders that are predicted to finish first.
4. It verifies every range against the segment root. A missing or corrupt piece is marked lost, and is rebuilt in the same job.
   Failed reads trigger audits; a timeout alone marks nothing.
5. It plans again if the fleet has changed, rebuilds range by range, and verifies the new pieces against the root. If valid inputs give another root,
   the segment is flagged as inconsistent, and no node is blamed.
6. It stores the pieces, and gives a failed or stalled put another target, up to eight in all.
7. The shard leader verifies each receipt and replaces each slot, provided that the slot still has
   the holder and generation that the worker read. A stale worker therefore changes nothing.

A job reserves the size of its 29 inputs or of its outputs, whichever is larger, and frees each output's data once it is stored. A worker leases
at most 256 MiB beyond the work that it finished in the last 30 s. Of that work, 8 s may wait for their first range, or 2 s under a bandwidth
limit. In the first seconds of a repair, before it knows the nodes' speed, it leases up to the whole budget.

### Urgent work

A segment is **urgent** when its health is below `repair.urgent_threshold`. Urgent jobs are leased separately, and go first for memory,
under the bandwidth limit and on every link. A job that is already running becomes urgent when the worker learns of the outage that makes it so.

All other work has a lower priority: nodes serve customers first, and the worker gives it half of its cores. Moves from exiting nodes
and background repairs each get at most a quarter of the memory.

### Targets

A **target** is a node that receives a new piece. Placement selects targets without regard to their speed.
If a target is busy, a piece of 128 KiB or more goes to an idle node of the same region and state instead. The busy node later gets a
piece that was meant for that one. A slow node therefore gets its full share, unless it falls 32 MiB behind.

Smaller pieces go to a random subset of at least 96 nodes for each batch, so that many share one call and one sync.

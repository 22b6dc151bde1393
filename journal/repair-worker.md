# The repair worker on real links

## Decision

The worker leaves flow control to the [transfer scheduler](transfer-scheduler.md), and keeps four policies:

- It rebuilds each 128 KiB range as it arrives, and frees each output at its receipt.
- It leases as much as it finished in the last 4 s, separately for urgent, normal, move and background work.
- It exchanges a busy target for an idle peer, and reverses the exchange later.
- It assesses running jobs again when the fleet changes.

[The rules](#the-rules-in-detail) are below.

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

Without a limit, customer p99 in the worst 10 s was 3.0 times calm in a run with 1,008 nodes, in which repair, nodes and gateway shared the cores.

## The rules in detail

1. Each shard leader reports a histogram of its queue to the control leader.
2. A worker asks the control leader for a batch of at most 64 MiB, and leases the segments from the named shards. The
   shard leader reads each record again and drops those that need no work.
3. The worker selects targets, and reads nothing if they are too few. It reads each 128 KiB range of a segment's pieces from the
   29 online holders that are predicted to finish first.
4. It verifies every range against the segment root. A missing or corrupt piece is marked lost, and is rebuilt in the same job if
   the first range finds it. Failed reads trigger audits; a timeout alone marks nothing.
5. It rebuilds each range as it arrives, and then verifies the new pieces against the root. If valid inputs give another root,
   the segment is flagged as inconsistent, and no node is blamed.
6. It stores the pieces, and gives a failed or stalled put another target, up to eight in all.
7. The shard leader verifies each receipt and replaces each slot, provided that the slot still has
   the holder and generation that the worker read. A stale worker therefore changes nothing.

A job reserves the size of its 29 inputs or of its outputs, whichever is larger, and frees each output once it is stored. A worker leases
at most 256 MiB beyond the work that it finished in the last 4 s, so it leaves most of its budget unused when the nodes are slow. Only in the
first seconds of a repair, before it knows their speed, does it lease up to the whole budget.

### Urgent work

A segment is **urgent** when its health is below `repair.urgent_threshold`. Urgent jobs are leased separately, have a reserve of
232 MiB or a quarter of the budget, and go first under the bandwidth limit and on every link. A job that is already running becomes
urgent within 100 ms of the worker learning of the outage that makes it so.

All other work has a lower priority: nodes serve customers first, and the worker gives it half of its cores. Moves from exiting nodes
and background repairs each get at most a quarter of the memory.

### Targets

A **target** is a node that receives a new piece. Placement selects targets without regard to their speed.
If a target is busy, a piece of 128 KiB or more goes to an idle node of the same region and state instead. The busy node later gets a
piece that was meant for that one. A slow node therefore gets its full share, unless it falls 32 MiB behind.

Smaller pieces go to a random subset of at least 96 nodes for each batch, so that many share one call and one sync.

# Where the time of the full fleet goes

**Decision.** One unattended procedure, [`fleet run`](../docs/fleet-benchmark.md), measures the full size and records each machine. Its first table showed that the workers mostly waited for the background rate,
and that the rate yielded to the coordinators' latency. So the coordinators came first, and the workers' CPU time second. [The next run](#after) met 30 s and 300 ms.

## Questions for separate machines

1. Does `fleet run` work unattended across machines, and what do a packet and a byte cost on their network? Thirteen machines answered that.
2. Where does the time of the full size go, before any change? One machine cannot hold 20,000 nodes with their own kernels and CPU time.
3. With the first changes, are the targets met, and what is the next limit? Its profiles guide the remaining changes.

Two of the three runs before these were [spoiled by their procedure](fleet-scale.md#the-full-size-without-the-tail). The hosts now wait for the observer's events instead of for times.

## The limit

A bare TCP client with 3,000 connections, on a machine of 4 cores, took 72 µs of the whole machine for a call of 200 bytes, 107 µs for 16 KB and 268 µs for 64 KB. That is about **65 µs a call and 3 ns a byte**,
with the kernel and the network's tunnel. The run repaired 942,000 segments with 60 KB each. With batches of 8,000, a segment needs about 2.2 calls.

| Machines | Least CPU time for a segment, by calculation | Cores left beside the customers and the stolen time | Least time, s |
|---|---|---|---|
| Workers | 0.32 ms for the network, and 0.16 for hashes, coding and ciphers | 108 | 4.2 |
| Nodes | The same 0.32 ms, 150 µs for each call, and 1 ns a byte: 0.7 ms | 310 | 2.1 |
| Coordinators | A read of 28 µs and a write of 15 on five replicas, and 15 µs for the receipts: 0.23 ms | 32 | 6.8 |

The first work is known after a second, and the last node is marked offline after 6.2 s. So **the limit is about 8 s**, if the customers' latency did not matter.

## Before

One run of 8ce72b3c with counters for the stages, on 344 machines with 1,423 cores. It had four cheaters and no audit-only nodes, and passed every check: none of 1,285,379 keys was lost or wrong, and no request failed.
Times are seconds after the first offline node. A worker has finished a stage with 99% of its segments.

| | Half of the machines | 90% | The last |
|---|---|---|---|
| Lost nodes offline | 2.9 | 5.9 | 6.2 |
| First lease | 1.3 | 1.3 | 1.5 |
| First commit | 5.5 | 7.0 | 9.3 |
| Leases | 27.8 | 31.3 | 31.8 |
| Reads, and rebuilds | 30.0 | 31.5 | 32.0 |
| Writes | 31.0 | 32.3 | 33.8 |
| Commits | 31.0 | 32.5 | 34.0 |
| No segment below 41; **safe** | | | 11.9; **35.7** |

Reads took 49 ms in the median and 228 ms at the p99, and writes 71 and 309. The p99 of all was 230 ms before the loss, and 382 ms in the worst 10 s.

| Cores of the median machine, until 90% had finished | Own programs | Tunnel, kernel and others | Waiting for the disk | Stolen | Idle | MB/s: network; disk |
|---|---|---|---|---|---|---|
| Worker, of 4 | 1.4 | 0.8 | 0 | 0.4 | 1.3 | 84; 0 |
| Coordinator, of 8 | 3.5 (2.5 when calm) | 1.0 | 0.2 | 1.0 | 2.0 | 25; 80 |
| 92 nodes, of 4 | 1.0 (0.7) | 0.9 | 0.3 | 0.4 | 1.3 | 20; 21 |
| Gateway and its generator, of 4 | 1.1 | 0.8 | 0 | 0.5 | 1.6 | 22; 0 |

The workers waited for the background rate in 70% of their samples, for sources in 14% and for targets in 4%. They had no work in 10%, and lacked CPU time in 2%.
The last two had lost 40% of their cores to their hosts, and each still held a batch. Three confirming scans took the last 1.9 s, the first two apparently because the fleet's epoch moved on.

**The wrong guess** was that the workers' machines are the limit, as in earlier runs. When repair ran at 50,000 segments a second, the customers' median rose by 23 ms, and the coordinators' mean latency by as much.
The control leader used 1.5 cores more than the others, led as many shards, and answered three to five times as slowly. A third of the requests over 250 ms went through one gateway's machine, which lost 70% of its time.

## After

One run of 7667c9b6 on as many machines, with four audit-only nodes too. It passed every check. **Its hosts were much calmer,** so the two runs do not separate the code's gain from theirs. Some of its machines lacked AVX-512.
The changes are in the entries on [the coordinators](coordinator-cost.md#repair-beside-customers), [the worker](worker-cost.md), [urgent repair](urgent-repair.md), [the rate](background-rate.md#the-noise-of-a-real-fleet) and
[slow leaders](follower-reads.md#a-leader-that-is-slow-not-frozen). Liveness also no longer waits for the audits' mutex, which was not timed alone.

| | Half of the machines | 90% | The last |
|---|---|---|---|
| Lost nodes offline | 4.4 | 5.4 | 6.0 |
| First lease | 0.7 | 0.7 | 1.0 |
| First commit | 0.7 | 1.0 | 1.2 |
| Leases | 15.0 | 23.7 | 23.7 |
| Reads, and rebuilds | 19.7 | 24.0 | 24.2 |
| Writes | 22.0 | 24.5 | 24.7 |
| Commits | 23.7 | 25.0 | 25.0 |
| No segment below 41; **safe** | | | 6.1; **25.8**, or 3.2 times the limit |

Reads took 33 ms in the median and 149 ms at the p99, and writes 51 and 242. The p99 of all was 164 ms before the loss, and 248 ms in the worst 10 s. No report showed a segment below 41 at any time after 6.1 s.

| Cores of the median machine, until 90% had finished | Own programs | Tunnel, kernel and others | Waiting for the disk | Stolen | Idle | MB/s: network; disk |
|---|---|---|---|---|---|---|
| Worker, of 4 | 1.6 | 0.8 | 0 | 0.3 | 1.3 | 104; 0 |
| Coordinator, of 8 | 4.0 (2.7 when calm) | 1.4 | 0.2 | 0.1 | 2.2 | 27; 62 |
| 92 nodes, of 4 | 1.2 (0.8) | 1.4 | 0.3 | 0.1 | 1.1 | 23; 26 |
| Gateway and its generator, of 4 | 1.0 | 0.9 | 0 | 0.1 | 2.0 | 22; 0 |

The workers waited for the rate in 51% of their samples, for sources in 19% and for targets in 2%. They had no work in 23%, and lacked CPU time in 4%.
The control leader led one shard instead of eleven, so its kill was a lighter fault for customers than before.

## What stands in the way of 20 s

| Seconds | Limit | Measurement |
|---|---|---|
| 0 to 4 | The detection | Under a third of the injured segments were known, so the batches were small |
| 4 to 16 | The workers' machines | The sampled ones had 0.1 to 0.5 idle cores at about 1,400 segments a second, against a target of 2,000. The process takes [1.15 ms a segment](worker-cost.md) with a flat profile, and the kernel and tunnel about as much |
| 16 to 22 | The background rate | Writes and commits trail the reads, and reached 55,000 to 85,000 a second. Up to 10% of the requests were then slow, and the rate fell to between 17 and 55 cores |
| 22 to 25.8 | The new control leader | It kept its shards and was saturated, so its commits waited 2 s. Idle workers probably took 5,800 of those segments over, which made the last workers last |

Two later changes address the last row: the minimum rate of commits holds despite late wake-ups, and a lease does not age while its commit waits. Neither has run at this size.
One shard changed its leader when the balance reacted to the kill, against eight transfers before.

A kill before the last lost node is marked costs 15 s more, because the new leader gives the remaining nodes time to reconnect. A local rehearsal showed that. At the full size, the kill came 8 s after the last mark.
Gateways also poll every coordinator's topology when one read is late, which takes 2 to 3% of a coordinator. That was not changed.

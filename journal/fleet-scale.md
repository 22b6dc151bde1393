# The fleet at its real size

## Problem

On one machine the storm runs with 400 nodes. At 20,000, a process has fewer descriptors than the fleet has nodes, every repair batch is
spread over thousands of nodes, and every connection begins with a handshake. This file records what was measured on separate virtual
machines (AMD EPYC), with the commands of [the fleet benchmark](../docs/fleet-benchmark.md). Every figure is from a single run.

## Arithmetic before the run

| Load | Calls a second | Per node machine (740 remain) |
|---|---|---|
| 3,600 uploads (400 writes are deletes), 80 puts each | 288,000 | 390; a machine was measured to take about 1,300 |
| 12,000 downloads, 29 gets each | 348,000 | 470 |
| 1 million repairs in 100 s: 29 reads at 3 pieces a call, 32 writes at 64 | 102,000 | 140 |

With 20,000 descriptors a pool holds 15,000 connections. A gateway uploads to a subset of 8,192 nodes, and prefers connected holders for
downloads. A worker has to read from wherever the pieces are.

## The machines' network limits a gateway

The machines' traffic passes through a tunnel with one thread per machine. Three gateways of 8 cores, each with 533 requests (about
21,000 piece calls) a second, had a calm p50 of 75 to 94 ms for reads, with half of their cores idle: the tunnel used 78% of a core and
the median TCP round trip was 24 ms. The same total over ten gateways had a p50 of 21 ms. So the runs use many gateways of 4 cores with 160
to 200 requests a second each. This is a property of the test machines, and says nothing about a gateway on a real network.

## 20,000 nodes on 100 machines

To find the faults that depend on the node count before paying for 1,000 machines, the 100 one-core machines ran 200 nodes each, with
600 requests a second and 23,584 injured segments.

What held:

- 18,000 nodes joined in 35 s. Three coordinators of 4 cores took the heartbeats and challenges of 20,000, in at most 2.2 GB each.
- Gateways settled at 10,000 to 12,500 connections and under 500 MB. A cold gateway had a p99 above 1 s for its first 5 s of handshakes,
  and under 100 ms after 10 s.
- The customers' worst 10 s p99 was 133 ms, without errors.

What did not: **the two workers repaired 628 segments a second, against 3,732 with 2,000 nodes**, at 95% of their 4 cores. In one
worker's profile:

| Share of CPU | Cause | Fix |
|---|---|---|
| 61%, garbage collection | 15,000 connections and the batches' 448 MiB filled the runtime's fixed limit of 896 MiB, so the collector never stopped. | The limit rises by 48 KiB per open connection. |
| 30%, dials (their collection work included) | Besides the first connection to each node: each batch ordered its sources by a new random seed, so successive batches cycled through all 17,000 nodes and evicted each other's connections. | If the fleet is larger than the pool, a worker keeps one seed. It then reads from the same two thirds of the nodes, and different workers from different ones. |

Smaller batches would also have fitted the old limit, but a batch of 1,000 segments already reads only about 3 pieces a call.

The seed by itself was measured on one shared machine, by counting dials: 2,400 nodes, 16,000 segments, and two workers side by side
with pools of 2,100 connections. With a seed per batch, the worker dialed 4,839 times for 8,309 segments; with a fixed seed, 3,394 times
for 7,691. Less the 2,100 that fill the pool, that is 330 against 168 dials per 1,000 segments. The rest are for targets, which must stay
uniform over the fleet.

## 20,016 nodes on 870 machines

The figures are in [the fleet benchmark](../docs/fleet-benchmark.md). All nodes joined in about 15 s, and 1.28 million segments were
preloaded in 130 s without a retry. Uploads were acknowledged with 74.7 pieces on average, calm and storm together.

**Workers.** With both fixes, and the other repair changes made since the smaller run, a profile during the repair showed 13% garbage
collection (61% before) and 3% dials (30% before), and 20 workers repaired up to 24,000 segments a second. The machines and the batches'
pipeline differ too, so this does not isolate the gain of the memory limit.

**The first attempt was abandoned before the loss: cold gateways collapsed.** All 80 received their full 200 requests a second at once.
Requests queued behind 15,000 handshakes each, and the queue and the connections filled the fixed runtime limit of 896 MiB. After 45 s,
nine gateways still had a median latency of 1 to 21 s, each at about 860 MB and 95% CPU, and one was failing requests. One of them spent
35% of its CPU on garbage collection and 2% on dials. The gateway now obeys `GOMEMLIMIT`; the measured run restarted the gateways with
1,600 MiB and gave them 10 s at a quarter of the rate first. The two changes were not measured separately.

## Open

1. **A saturated gateway queues instead of refusing.** One gateway, on the machine that had also preloaded slowest, stayed at 95% CPU with
   latencies near 10 s for the whole run. Its 1.25% of the traffic alone decides the p99, since the generators never move to another
   gateway. Three more saturated during the repair. Options not built: refusing requests when their queueing delay is high, and a default
   memory limit that grows with the connections as the worker's does.
2. **The workers' cold start.** Repair made almost no progress in the first 8 s after detection. In about that time the median gateway's
   read p99 rose to 1.4 s, and the one node machine that was sampled to 89% CPU. The likely cause is 20 workers dialing most of the fleet at
   once, on a network that also delays the first packet between two machines; no profile was taken. Opening a worker's preferred
   connections slowly in advance is the option to try.
3. **434 segments verified with 49 to 51 pieces**, while the coordinators counted at least 52 for all. The check ran on 80 hosts at once,
   beside the re-reading of every object, and `admin verify` skips a node after two failed calls, so timeouts are the likely cause. It
   also found 689 listed pieces missing; the four cheaters had dropped about 9,000, and no other node failed an audit. The report names no
   nodes, and the machines were released before a second pass, so **neither explanation is confirmed**. With 2,000 nodes both counts were 0.
4. **A leader's death stalls its shards for 1 s.** With 3 coordinators that is 3% of a 10 s window, and so the p99.
5. The gateway answers an idle connection with an unrequested `400 RequestTimeout`, which Go's HTTP client logs. No request failed by it.
6. After a leader's death during a region's loss, the audit brake engaged and then released itself, with only 15% of the nodes lost.

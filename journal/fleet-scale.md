# The fleet at its real size

**Decision.** Gateways and workers open their node connections in advance, a saturated gateway [refuses requests](overload.md), and the
verifier retries online nodes. A node without samples is assumed to be as near as the typical one.
[The latest runs](fleet-time.md) have their own entry. The sections before [the rehearsals](#rehearsals-after-the-redesign) predate the
[transfer scheduler](transfer-scheduler.md).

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

The figures are in [the table below](#the-full-size-with-an-earlier-version). All nodes joined in about 15 s, and 1.28 million segments were
preloaded in 130 s without a retry. Uploads were acknowledged with 74.7 pieces on average, calm and storm together.

**Workers.** With both fixes, and the other repair changes made since the smaller run, a profile during the repair showed 13% garbage
collection (61% before) and 3% dials (30% before), and 20 workers repaired up to 24,000 segments a second. The machines and the batches'
pipeline differ too, so this does not isolate the gain of the memory limit.

**The first attempt was abandoned before the loss: cold gateways collapsed.** All 80 received their full 200 requests a second at once.
Requests queued behind 15,000 handshakes each, and the queue and the connections filled the fixed runtime limit of 896 MiB. After 45 s,
nine gateways still had a median latency of 1 to 21 s, each at about 860 MB and 95% CPU, and one was failing requests. One of them spent
35% of its CPU on garbage collection and 2% on dials. The gateway now obeys `GOMEMLIMIT`; the measured run restarted the gateways with
1,600 MiB and gave them 10 s at a quarter of the rate first. The two changes were not measured separately.

That run left six faults: a shortfall in its verification, gateways that queue when saturated, the workers' cold start, the audit brake
after a failover, an unrequested response on idle connections, and a stall of 1 s after a leader's death, which belongs to
[failover](failover.md). The sections below take the first five. "The rehearsal" is a run with 20,004 nodes on 40 machines
of 4 cores, 10 gateways, 3 workers and 3 coordinators, at 1,600 requests a second and with 93,157 injured segments.

## The verification's shortfall

`admin verify` found 434 segments with 49 to 51 pieces, and 689 listed pieces missing. Its report named no node, and the machines are gone,
so the evidence for that run is indirect.

| Candidate | Evidence | Verdict |
|---|---|---|
| The verifier skipped an online node for the rest of the run after two failed calls, 0.6 s apart | 80 hosts each verified one of 80 statistically identical buckets. The host of the saturated gateway reported 273 of the 434, and 34 hosts none. Locally, pausing 5 of 282 nodes for 13 s gave 108 segments below the threshold, the lowest at 48; the new verifier, run beside it, gave 0. | Very likely the 434 |
| The cheaters' pieces | A suspended node's slot stays listed until its segment is repaired. The four dropped about 7,200 pieces by calculation (an earlier estimate here was 9,000), and 8.8% of their segments stay at 52 or more without them and the region: 629 expected, 689 found. In the rehearsal and in the run below, all 62 and all 183 missing pieces were on the four cheaters. | Very likely the 689 |
| An overwrite or a repair during the verification | The record that was read lists the earlier pieces, and nodes serve those for 7 days after they are trashed. The traffic had stopped. | Excluded by the code |
| A loss on honest nodes | No node but the cheaters failed an audit, and every key was read. | No evidence |

A node's "unavailable" answer also left a piece unread, without any retry. The verifier now gives an online node five attempts and returns
to it every 30 s. It divides the segments below the threshold by cause, counts separately the defects in slots that the coordinators
consider healthy, and names each node with its state. `fleet verify` fails for a missing piece on any node but a cheater; before, one
cheater excused them all.

## Gateways

In the abandoned attempt, the slowest gateway spent 60% of its CPU on garbage collection. Two more causes were found by reading. A holder's latency class outranked its
connection, so the noisy latencies of a busy gateway made it dial, evict and become busier. And nothing bounded the requests in progress
but the 4,096 connections.

| Change | Reason |
|---|---|
| A gateway fetches the upload ring from a coordinator, dials its first 13,500 nodes at 500 a second, and keeps those connections | With two thirds of the fleet connected, over 98% of the segments with 56 holders have 29 connected ones. |
| Until then, uploads use only the part of the ring that has been dialed | A cold upload needed 80 handshakes. A cold download still needs up to 29, since the pieces are anywhere. |
| A connected holder is preferred unless it has stalled | See above. |
| 64 requests per core execute at once. The others wait for 2 s, or 100 ms once the queue has stood for 2 s | A permit is held for at most 1 s, so slow transfers and an unavailable shard cannot hold all permits. |
| The memory limit rises with the live memory, by at most 64 KiB a connection | The worker's rule of 48 KiB a connection let it use 1.6 GiB whether it needed them or not. |

Refusing by the scheduler's delay was rejected without being built: a few large uploads saturate the cores too, and must not be refused.
Refusing by the requests' latency would refuse during an election, and whenever the nodes are far away.

Old and new gateways ran side by side in the rehearsal's cluster, each with its own traffic, and then exchanged machines. The generator
shared the gateway's 4 cores.

| | Old | New |
|---|---|---|
| Cold start at 200 requests a second, 10 starts each: p50 and p99 in the first 5 s | 1,516 and 6,155 ms | 554 and 2,840 ms |
| The same in the next 5 s | 128 and 4,028 ms | 80 and 617 ms |
| The same, p99 from 10 to 15 s, and from 20 to 30 s | 840, 165 ms | 210, 182 ms |
| Largest resident size | 755 MiB | 516 MiB |
| 1,200 requests a second for 15 s, 4 runs each: served from the 5th second on, a second | 202 | 676 |
| The same, p50 of the served requests, and p99 of all | 11.9 s, 25.7 s | 0.49 s, 1.9 s |

The cold rows measure the first three changes together, and the overload rows mostly the fourth. No cold start failed a request. The old
gateways did not collapse as at full size, where the network also delayed the first packet between two machines.

**CPU per request did not fall.** The profile of the 80 gateways is flat: 19% system calls, 10% scheduler, 10% collection. Removing the
pool's exclusive lock and list update (2.9%, then 1.1%) and one runtime timer per connection (1.5%) is below the noise: with 910 nodes on
a heavily loaded machine, three runs gave 4.21 to 4.27 ms a request before and 4.11 to 4.29 after.

The unrequested `400 RequestTimeout` went to connections that Go's HTTP client had dialed and never used. fasthttp reports them like a
stalled request, and resets the request first, so a test of its headers failed to tell them apart. Both are now closed without a response.

## Workers

A worker dials its 13,500 preferred sources at 250 a second, and keeps them with a 10-byte frame every 5 minutes. In the rehearsal, dials
were 2.5% of its CPU during the repair. But it peaked at 1.2 GiB, with 40% of its CPU in the collector: the limit had ignored 115 MB of
fragmentation, which left 130 MB between collections.

| Memory of a worker with 15,000 connections | MB | |
|---|---|---|
| TLS input buffers | 128 | `crypto/tls` keeps the largest size that it needed. |
| Goroutine stacks | 108 | Removed: beyond the first 512, a connection has a reader only while a call is unanswered. |
| Certificates | 47 | Kept by the connection and the session. |
| Ciphers and other TLS state | 60 | |

Starting a reader per call cost nothing measurable (3.88 to 4.29 ms a request in the local runs above). The TLS state could be halved only
by writing a record layer or by reaching into private fields; neither was done.

## The audit brake

It had two faults, and the first fix did not find the second.

1. A new leader retries every debt at once, but challenges the other nodes over a minute. Its first results were 250 failures of 419 nodes.
   It now counts the nodes that passed their last challenge as passing, until it has challenged them.
2. The rehearsal engaged the brake for 1 s before any failover, with 1,587 of 20,003 nodes failing. Repair had reported lost nodes that were
   not yet offline, and their probes timed out together and filled the window of the last 128 results. That window now ignores the silence
   of offline and reported nodes. Their wrong answers still count, because it exists to catch a faulty worker.

## 20,080 nodes on 84 machines, after these fixes

The two runs on default settings are in [the table below](#20000-nodes-at-40-of-the-load). Two more followed on the same cluster, each
with one change to the workers. Their keys and pieces were not checked.

| | First | Second | Half the batch memory | No connections in advance |
|---|---|---|---|---|
| Injured segments | 407,964 | 401,962 | 452,616 | 190,941 |
| Leader killed | yes | yes | yes | no |
| Segments a second | 9,412 | 8,393 | 8,663 | 7,778 |
| Repaired 8 s and 10 s after detection | 12,482, 29,224 | 10,053, 29,763 | 22,530, 40,229 | 4,079, 14,318 |
| Storm p99, worst 10 s | 280 ms | 216 ms | 180 ms | 181 ms |
| Workers' peak, median and largest | 1,420, 1,574 MiB | 1,538, 1,574 MiB | 1,091, 1,233 MiB | 1,343, 1,499 MiB |

The second run's workers were the first's, so its peaks cover both.

- **Verification.** Thirty hosts verified beside the re-reading of every key, as at full size, and left no piece of a healthy node unread.
  A second pass over the first run found the same 183 pieces missing. The cheaters had dropped 2,733; the calculation above predicts about 240.
- **Connections in advance gained about 2 s, not 8.** The guess that dials explained the whole slow start was wrong. The lost nodes go offline
  over 6 s, the spread of their last heartbeats, and the queue fills as they do. In the same way, the customers' p99 of 1.4 s at full size
  did not occur here without those connections, so these runs cannot show that it is fixed. Audits had connected some nodes anyway, and this
  network does not delay the first packet between two machines.
- **Workers still peak at 1.5 GiB.** The readers and the corrected limit took the collector from 40% to 15% of a worker's CPU, but by using
  more memory, not less; changes to repair since the rehearsal contributed to both. The live heap is 800 to 950 MB: about 330 of connections,
  and the rest batches. Fragmentation adds 140 to 240.
- The audit brake never engaged in the four runs, and no generator logged an unrequested response.
- Balancing was not measured by itself. No gateway saturated or refused a request in the first two runs, and none failed one in the others.

## Figures of the runs up to a299222

Each column is one run on virtual machines (AMD EPYC), whose speeds differ by up to a factor of 2 and whose network is tunnelled through
their own cores. Objects have 29 KiB and were preloaded with 52 to 60 pieces. The lost region has about 15% of the nodes, and its packets are
dropped. The targets of that time were for the full size: safe within 120 s of detection, and a p99 below 250 ms.

### 20,000 nodes at 40% of the load

These runs have the full number of nodes, but **38% of the full traffic and 40% of the injured segments**, on an eighth of the machines. Repair
met its target in both, and the p99 in one. They used commit `577d16d`, 20,000 descriptors a process, and default settings apart from the three
of the procedure (private addresses, shared subnets and no offline grace). The second run followed on the same cluster, and lost another region.

| | First run | Second run |
|---|---|---|
| Node processes, on machines of 5 cores | 20,080 on 84 | the same |
| Coordinators (3 replicas), gateways, workers | 6, 30, 8 | the same |
| Machines and cores in all | 129, 622 | the same |
| Writes and reads offered a second | 1,499 + 4,497 | 1,498 + 4,504 |
| Injured segments | 407,964 | 401,962 |
| Control leader killed at about a third | yes | yes |
| Detection | 24.8 s | 24.6 s |
| **Safe after detection** | **43.3 s** | **47.9 s** |
| Segments a second | 9,412 | 8,393 |
| Repair traffic, worst 10 s | 813 MB/s | 707 MB/s |
| Storm p50, read and write | 33, 50 ms | 31, 50 ms |
| Calm p99 | 88 ms | 92 ms |
| **Storm p99, worst 10 s** | **280 ms** | **216 ms** |
| Cold gateways at the full rate: p99 in each of the first three 5 s | 3,225, 280, 129 ms | 3,100, 337, 125 ms |
| Failed or refused requests, wrong answers | 0, 0 | 0, 0 |
| Keys lost or wrong afterwards | 0 of 568,618 | 0 of 513,463 |
| Segments verified below 52 pieces | 0 of 560,480 | 0 of 505,046 |
| Missing pieces on cheaters, on other nodes | 183, 0 | 0, 0 |
| Cheaters suspended, honest nodes penalised | 4 of 4, 0 | none planted, 0 |
| Largest gateway, worker and coordinator | 0.5, 1.5, 2.7 GiB | 0.5, 1.5, 3.0 GiB |

- Each gateway received 200 requests a second and each worker 50,000 segments, as at full size. Each remaining node core served 17 requests
  a second, against 22.
- Each of 30 generators sent every request to the one of four gateways with the fewest outstanding. It never retried, and a refusal would
  count as a failure. The gateways started about a minute before the loss, so their [cold start](../docs/deployment.md#load-balancer) is not in the storm's p99.
- The slowest 2 s of the storm are those of the leader's death, with a p99 of 539 and 697 ms. No other 2 s exceeded 260 ms.
- **Workers miss their memory target of 1 GiB**, because 15,000 connections add to their batches.
- Each run checked the keys and segments that it wrote.

### The full size, with an earlier version

These runs **predate the gateway's refusal of overload, the connections opened in advance, and the verifier's retries**, and each generator
used one gateway. **The run with 1 million segments failed its own verification**, and its p99 missed the target. Only the repair time met it.

| | Full size | A tenth | A tenth, cap of 100 MB/s, 80 ms to every node |
|---|---|---|---|
| Node processes, on machines of 1 core | 20,016 on 870 | 2,004 on 100 | 2,004 on 100 |
| Coordinators (3 replicas), gateways, workers | 12, 80, 20 | 3, 10, 2 | 3, 10, 2 |
| Machines and cores in all | 983, 1,370 | 116, 176 | 116, 176 |
| Writes and reads offered a second | 3,998 + 11,987 | 399 + 1,194 | 403 + 1,207 |
| Injured segments | 996,587 | 106,364 | 35,036 |
| Control leader killed at about a third | yes | yes | no |
| Detection | 30.7 s | 24.5 s | 24.8 s |
| **Safe after detection** | **61.0 s** | 28.5 s | 24.6 s, 1.05 times the minimum |
| Segments a second | 16,337 | 3,732 | 1,422 |
| Repair traffic, worst 10 s | 1,588 MB/s | 297 MB/s | 97 MB/s |
| Storm p50, read and write | 37, 52 ms | 28, 45 ms | 105, 161 ms |
| Calm p99 | 2,599 ms | 62 ms | 207 ms |
| **Storm p99, worst 10 s** | **9,961 ms** | 1,003 ms | 309 ms |
| Failed requests, wrong answers | 0, 0 | 0, 0 | 0, 0 |
| Keys lost or wrong afterwards | 0 of 1,840,811 | 0 of 129,755 | not read |
| Segments verified below 52 pieces | 434 of 1,796,255; lowest 49 | 0 of 128,248 | not verified |
| Cheaters suspended, honest nodes penalised | 4 of 4, 0 | 4 of 4 (planted earlier), 0 | none planted, 0 |

- The full-size p99 comes from a few gateways that ran out of CPU. The median gateway's worst 5 s read p99 was 88 ms in the calm, 1.4 s
  while the workers opened their connections, and 164 ms during the steady repair. In the second column, it is the leader's election.
- The 434 segments fail the benchmark's own check. The [evidence](#the-verifications-shortfall) points to nodes that
  the verifier skipped after two timeouts, and not to lost pieces.
- The full-size gateways needed a higher memory limit and a ramp of their traffic. They peaked at 1.1 GiB, workers at 1.6 GiB and
  coordinators at 2.9 GiB.
- Traffic overwrites some injured segments before their repair: about 5% at full size.

## Open at a299222

1. **The full size has not been run with these fixes.**
2. **The workers' memory.** Half the batch memory saved 330 MiB at no measurable cost in speed, since these workers are bound by their CPU.
   It is not the default: it would admit only one rebuild of a 64 MiB segment at a time, and was not measured with small fleets, where
   repair is bound by memory. Charging small pieces twice while the pool is large would avoid both. Neither reaches 1 GiB.
3. **The p99 is near its target**, and the leader's death decides it: about 0.5% of a 10 s window took over 400 ms.
4. A gateway that receives its full rate before `/ready` succeeds has a p99 of 3 s for its first 5 s.

## Rehearsals after the redesign

These used 100 node machines of one core, of which 15 were cut off, and machines of 4 cores for 5 coordinators (5 replicas, 128 shards),
9 gateways and the workers. Processes had 20,000 descriptors. A routing rule on the lost machines dropped all packets that their nodes
sent, from the same instant within 50 ms. Each run had 4 cheaters and 4 audit-only nodes, and its control leader was killed at about a third.

| Run | Commit | Nodes | Workers | Requests a second | Injured | Safe, s | p99, worst 10 s, ms | Checks |
|---|---|---|---|---|---|---|---|---|
| 1 | Before `418f651` | 20,000 | 4 | 611 | 87,566 | 49.7 | 640 | One host's keys were read; a fault of the script prevented `verify` |
| 2 | After `418f651` | 2,300 | 4 | 1,798 | 113,262 | 18.0 | 654 | `verify` failed: too early, see below |
| 3 | The same, with the fixes below but the first | 20,000 | 2 | 614 | 59,584 | 34.0 | 536 | The same |
| 4 | `69b446c` | 2,300 | 2 | 1,797 | 114,313 | 22.8 | 220 | `verify` failed: an audit-only node had a score of 10.7 of 12 after 5 minutes |
| 5 | `840cb3c` | 2,300 | 2 | 1,800 offered | 114,275 | 26.3 | None: the traffic began with the loss, by a fault of the script | Passed |
| 6 | `840cb3c` | 2,300 | 2 | 1,806 | 114,411 | 24.2 | 189 | Passed |

No request failed, and no answer was wrong. With 200 processes on a core, the node machines were saturated at 1,800 requests a second, so
those runs had a third of that. In run 1, 74 nodes on four machines went offline during the preload and returned, probably for lack of CPU.

### Faults that need many nodes

| Fault | Evidence | Fix | Gain by itself |
|---|---|---|---|
| A node without a sample was assumed to be 50 ms away, so a dial and a read were predicted to take 150 ms. A duplicate must halve the time, so a read waited 300 ms for a dead holder | From the loss until its detection, the read p99 was 400 to 600 ms with 20,000 nodes, and under 100 ms with 2,300, which are all connected | It is assumed to be no farther than the typical node | Three gateways each, side by side, worst 5 s after a loss: 363 to 417 ms before, 46 to 163 after |
| A read chose a node that had left a write or a canceled read unanswered | Reading the code | The connection's idle time bounds the prediction of a small call | In virtual time, 1,592 to 30 ms. None visible in run 3 |
| Once the duplicate budget was spent, a small read waited for a stall | Reading the code | It is duplicated at 8 times the mean latency, and at least 50 ms | In virtual time, 305 to 64 ms. None visible in run 3 |
| Each dial of a full pool scanned the retained connections under the pool's lock, and could evict another dial | 6% of a worker's CPU, and about 2,900 goroutines waiting for mutexes | Retained connections have their own list, and dials are evicted last | Not isolated. With the larger batches of `418f651`, a worker repaired about 1,150 segments a second instead of 800 |
| After each change of the fleet, a coordinator sorted all nodes for each of 16 upload subsets | Reading the code. It did not appear in a profile with 9 gateways | Only the last bucket of distances is sorted | 5.5 to 6.3 ms a subset before, 1.9 to 2.2 after |

**A wrong guess:** the second and third rows were meant to fix the first row's p99, and run 3 showed that they did not. The first comparison
of gateways also showed nothing, because its segments had been repaired, and so had enough connected holders. Dialing a spare holder
as soon as a sent read is overdue gave 94 to 129 ms in the second comparison. That is within the noise, so it was not kept.

### Other findings

- **A verdict during `verify` fails it.** Audit-only nodes became unserving about 3 minutes after they began to refuse reads. In runs 2 and 3,
  `verify` stopped waiting before that, and then found up to 2 segments a host that awaited the resulting repair. The timeout was the fault.
- **`audit-only` serves every piece of a 29 KiB segment**, since those are smaller than a share. The runs therefore start with 92 nodes and
  16 objects of 16 MiB, before the others join. Two of the four nodes use `retries-only`, which needs no large piece.
  In run 4, a third of an audit-only node's bytes were small pieces, which it served, so its score rose slowly. Later runs have 72 such objects,
  and an MTU of 16,000 instead of 60,000.
- **More workers cost the customers.** In run 2, four workers repaired 10,000 segments a second, saturated the node machines, and raised the
  customers' p50 from 21 to 140 ms. A node prefers foreground calls, but cannot take the core from the 22 other nodes of its machine.
- **The observer overstates the time to safety.** It waits for an empty queue. In run 1, about 1,500 jobs stayed leased for up to 10 s
  after their segments had been committed, probably waiting for one starved machine. It now also logs the segments below the threshold.
- In run 1, a coordinator found itself unfit to lead 5 s after the kill, and led no shard 25 s later. In run 3, three did while the nodes joined.
- Not fixed: every shard compares all nodes after each change of the fleet, which took 7% of a coordinator's CPU during the detection.

## The full size at 835e103

One run on 1,000 machines with 1,423 cores. The 20,000 nodes joined in under 20 s,
and 1,088,000 segments were preloaded in 2 minutes without a retry. The cheaters were suspended within 50 s, and the audit-only nodes were
unserving after 160 to 190 s. All 92 million listed pieces of healthy nodes verified; the 212 missing ones were on cheaters.

The traffic was set to end 90 s after the loss, which was 8.5 s too early. `fleet merge` refused those samples, so the latencies were computed
with the observation shortened to their span. The time to safety is unchanged by that, and is worse than the 61.0 s of the earlier run with 20 workers.

| Seconds after the loss | Repaired by the end | p99 per 2 s: reads; writes | Events |
|---|---|---|---|
| 0 to 24 | | 132 to 270 ms; 158 to 216 ms | None: the gateways read around the dead nodes |
| 24 to 40 | 58,000 | up to 3.2 s; 10.1 s | Detection. The workers read 8.4 GB and wrote 1.0. Four coordinators led all 128 shards at the end |
| 40 to 60 | 390,000 | 0.8 to 3.3 s; 5.8 to 10.1 s | Six led them. The control leader was killed at 58 s, and replaced in 0.34 s |
| 60 to 90 | 1,020,000 | about 0.8 s; falling from 5.5 s | 21,000 repairs a second. At the end 194 nodes were contained, and 73 outside the region offline |
| 90 to 98.5 | 1,026,000 | no traffic | The segments of those offline nodes, and the last jobs |

One run cannot separate the causes. In their likely order:

1. **Repair without a cap saturated the node machines.** Their median went from 51% busy with 2% stolen to 73% with 15 to 23% stolen, as in
   rehearsal 2. It did so at about a quarter of that run's repair rate per machine. A read call carries fewer pieces in a large fleet, and the gateways
   and workers also dialed more, but no node was profiled. Each worker starts up to 8,192 small jobs, so 32 put about 260,000 on the fleet at once.
   Each node gets only a few small calls from each worker, so no window fills and nothing slows the workers.
2. **Overloaded workers made healthy coordinators unfit.** From 5 to 11 s after the detection, 10 of the 12 found themselves
   [unfit to lead](fitness-to-lead.md) for `caller_link`, each on the complaints of one or two of the 112 callers, all of them workers. Shards changed
   leader by 430 transfers during the repair, and the control group by two. The remaining leaders were 80 to 88% busy while the others were
   near 50%, and each transfer discards a shard's queue and leases. Workers moved 70.9 GB, 1.04 times `minimum_bytes`, against 0.85 in rehearsal 6.
   No rehearsal logged this cause.
3. **Overload raised the load.** On two profiled gateways, dials went from 1% of the CPU to 19%, half of them probes of idle connections with
   unanswered calls, and reviews of slow calls from 1% to 19%. Each dial that succeeds costs a node a handshake. One worker suspended itself for 4 s
   and abandoned 9,175 jobs.
4. **Coordinators** spent 31% of their CPU on applying repairs: 19% on reading records and 12% on counting failure domains. During the detection,
   scans took 18% and the upload subsets 9%, now mostly for growing the pools.

**Wrong guesses.** The 32 workers came from dividing the required rate by one worker's 1,150 segments a second. That assumed the nodes' cost per
repair from the runs with 2,300 nodes. The rehearsals with 20,000 nodes had a third of the traffic and at most four workers, so neither kind had
the full run's combination. In the steady part, each worker repaired 650 a second.

### Open

1. Workers now report only a link whose calls fail or take over 2 s, and no longer a slow one. That has not run at full size, and a report does not
   say which kind it was. The number of coordinators that successive complaints can put on probation is still not bounded.
2. Lower a worker's jobs in progress when the latency of all nodes rises together, and start with few.
3. Bound the rate of probe dials in a process.
4. Fewer workers, a `repair.bandwidth_limit` and the 1,048,576 descriptors of the systemd units were not tried at full size.

## The background rate on separate machines

**Question.** Does [the background rate](background-rate.md) hold the customers' p99 when the node machines have their own cores, kernels and network, and at what
cost in repair time? On one machine the nodes' limit is a signal sent every 2 ms, and they share cores with the workers. The smallest cluster that saturated its
node machines before is that of rehearsal 2: 2,300 nodes on 100 machines of one core, with four workers.

Each row is one run with 115,000 injured segments and 1,800 requests a second. The lost nodes were frozen with SIGSTOP, the control leader was killed at a third, and
there were no cheaters. Every key was read back, and a fifth of the segments verified, without a fault. The rows of one cluster had the same machines.

| Cluster | Programs | Safe after detection | p99 before; in the worst 10 s | Node machines busy, median: before; during |
|---|---|---|---|---|
| 1 | ad2f78fe | 21.6 s | 135; 1,139 ms | 51; 91% |
| 1 | 7fa22930: the first background rate, and budgets for probes | 18.0 s | 125; 690 ms | 52; 89% |
| 2 | ceedefb5: the rate follows whole requests, urgency exempts only a segment's own reads, and uploads share calls | 20.6 s | 89; 289 ms | 45; 85% in the first 6 s, then 69% |

The first rate did not hold, although it had on one machine: its signal ended at an upload's quorum and omitted the coordinators, and one urgent segment exempted
its whole batch. In the last row the worst seconds follow the start. The rate rose from 6 to 21 cores of the nodes' time in 2 s, while workers used only 4 to 9, and
the first flush of writes then delayed 90% of the requests. The second cluster's machines were faster, so compare each p99 with its own baseline: 8.4, 5.5 and 3.2 times.

## The full width at half the load

**Question.** What limits repair among 20,000 nodes, now that the rate follows the customers' latency? With 2,300 nodes a call carries nine times as many pieces, and a
process keeps a ninth of the connections, so that run cannot tell. One machine cannot hold 20,000 nodes with their own CPU time. The smallest cluster that can has
half of every role's cores and half the load: 47 nodes on each of 428 cores, 6 coordinators, 40 gateways and 16 workers. With four cores a machine, that is
170 machines, below the 256 at which the test network delays first packets.

One run at f21967bf, with the lost nodes frozen, the control leader killed at a third and four faulty nodes: 518,640 injured segments were **safe after 39.9 s**. The customers' p99 was
185 ms before the loss and **828 ms** in the worst 10 s. No request failed, and none of 674,000 keys was lost or wrong. Up to 64% of some machines' time was stolen.

| Observation | Cause |
|---|---|
| The workers' machines were 95% busy, but the process used 2 of 4 cores, for 900 segments a second | The kernel's and the tunnel's time for each packet. Node machines had 8 to 15% user time and 26 to 37% system time |
| 3,000 segments were committed in the first 5 s, and 243 urgent ones needed 18 s | Workers read a large batch before they write any of it |
| The reads' p99 was highest, 1,068 ms, while the rate was at its floor and the nodes were idle | Commits of repairs queued in the apply path of two coordinators: 1.2 to 3.0 s a call, from 60 ms |
| Handshakes took 7% of a worker's CPU time | It kept 15,000 connections for 17,100 live nodes, although it had 20,000 descriptors |

A second run, at ee4d3854, had those four changed: batches are [stored and committed in parts](repair-batching.md), commits wait behind customers, responses leave in fewer packets, and a
worker connects to every live node. 511,200 segments were **safe after 28.6 s**, at a p99 of **198 ms**, from 132 ms before the loss. No request failed, and none of 651,875 keys was lost or wrong.
Less time was stolen than in the first run, so the gain of each change is not separated from that. The workers' machines were still 95% busy, and 126 urgent segments needed 13.3 s.

## The full size again

**Question.** Do the targets hold with twice that load, on the 1,000 machines of the first run? Machines of one core share no idle time, and 80 gateways and 32 workers divide each node's
pieces between twice as many calls, so the half cannot tell.

No more than 500 machines were available, so the nodes ran on 219 machines of four cores, with 23 pinned to each core: 344 machines with the same 1,423 cores. Their tunnels and kernels can
use any of the four, so this does not answer the question for machines of one core. The one run was at bda89f37.

| | 835e103, on 1,000 machines | bda89f37, on 344 |
|---|---|---|
| Safe after detection | 74.3 s | 39.8 s |
| p99 before the loss; in the worst 10 s | 156; 8,294 ms | 364; 441 ms |
| Worst over the baseline | 53 | 1.2 |
| Shard leader transfers during the repair | 430 | 9, all after the kill |
| Honest nodes contained or offline during the repair | 270 | 0 |
| Bytes moved over `minimum_bytes` | 1.04 | 0.83 |

| Seconds after the first offline node | Repaired by the end | Limit |
|---|---|---|
| 0 to 6 | 14,000 | The other nodes go offline, and the first batches are read |
| 6 to 19 | 387,000 | The workers' machines, at 95%. The rate allowed 75 to 125 cores of the nodes' time, and repair used about 62 |
| 19 to 28.5 | 892,000 | Customers slowed after the kill of a coordinator at 16 s, and the rate fell to between 21 and 41 cores |
| 28.5 to 35 | 932,000 | [The backlog of three slow workers](current-injuries.md), with almost no load on the nodes |
| 35 to 39.8 | 932,000 | The last of those workers, and the confirming scan. The report still counted 195,000 injured segments at 37 s |

The baseline is the hosts' contention, as far as one run can tell. The median gateway or node machine lost 8 to 10% of its time, the worst tenth over 40%, and one coordinator 55%. Two coordinators were
unfit to lead during the repair, for their delays. The half-size run, with less steal, had a baseline of 132 ms. No run of v0.3.0 on these machines separates the hosts from the code.

The first packet to an idle machine cost little at this size: 186 simultaneous connections from one idle machine took 67 ms in the median and 136 ms at the 99th percentile, against 5 and 49 ms when repeated.

The preload has no rate limit and saturates the node machines. Eight honest nodes were briefly contained during it, and none was penalised. One gateway, whose preload was the slowest, made at least three
coordinators unfit for `caller_link`, two of them for two minutes. A single slow caller [no longer can](fitness-to-lead.md#one-slow-gateway).

## The full size without the tail

**Question.** Once a slow worker no longer holds the last segments, is the full size safe within 30 s, and what limits it then? The tail came from the
slowest of 32 workers on unequal hosts, and the burst of commits from all of them reaching their writes together. The half size showed neither, and one machine
can imitate them only with causes that are already known. The run has the shape of the previous one.

One run at fa84df88, with [leases divided by the workers' rates](repair-tail.md): 99% of 997,834 injured segments were safe after 28.9 s, but the last 156 only after **44.7 s**. The p99 was
256 ms before the loss and 295 ms in the worst 10 s, and no request failed. The keys were not read back. One worker sent nothing for 17 s, and a worker that
has stalled cannot release its leases. So the first design, in which the slow worker acts, was not enough.

**Question.** Does a takeover without the holder's help end that tail?

One run at 8fda35be was safe, with empty queues, after **29.3 s**. All 8 faulty nodes were caught, and samples of the segments verified. Its timeline and the customers' samples
were overwritten by mistake before they were read, and a fault in the script skipped the reading of the keys. So it has no latency, and does not count.

**Question.** Does that time repeat, with a p99 below 300 ms and every key intact? The margin was 0.7 s.

It did not repeat. One run at 78ba3378 was safe after **39.9 s**, at a p99 of **522 ms**. No request failed, and none of 1,252,791 keys was lost or wrong.

The procedure was faulty. The commands started 25 s after the time that had been set for the loss, so the region was cut off as the traffic began:

- The gateways had no baseline from before the loss. Their p99 in the first 2 s was 403 ms.
- The observer's count of all segments ran during the first 27 s of the repair, and it took its own start for the detection. Its 12.8 s is therefore wrong.
  The 39.9 s run from the first offline node in the coordinators' logs to the observer's confirming scan. The 941,292 injured segments that it counted are a lower bound.
- The four nodes that serve only audits had run for too short a time to be found. The four that dropped pieces were suspended.

| During the repair | fa84df88 | 78ba3378 |
|---|---|---|
| Time stolen from the median coordinator; gateway; node machine | 3 to 7%; 6 to 10%; 9 to 10% | 17 to 21%; 13 to 20%; 12 to 15% |
| The median worker's machine, busy or stolen | 90 to 95% | 70 to 76% |
| Background rate, in cores of the nodes' time | 62 to 144 | 29 to 50 from 23 to 32 s, then up to 136. Earlier values were not kept |
| From 99% of the segments to the last | 15.8 s | under 3 s |
| Shard leader transfers before the kill | not counted | 3, from two coordinators. One had lowered its limit of led shards |

The tail was gone, and the workers had spare time. Repair yielded to customers, whose median latency was twice that of the earlier run. One run cannot separate the stolen time from the missing baseline.

### The figures of those runs

| | Full size | Full size | Full size | Half the load and cores |
|---|---|---|---|---|
| Commit | fa84df88, before a fix for stalled workers | 8fda35be | 78ba3378 | ee4d3854 |
| Injured segments | 997,834 | about a million | over 941,000 | 511,200 |
| **Safe after detection** | **44.7 s**; 99% after 28.9 s | **29.3 s** | **39.9 s** | **28.6 s** |
| No segment below 41 | 13.9 s | not recorded | not recorded | 13.3 s |
| Customer p99 before the loss | 256 ms | not recorded | not recorded | 132 ms |
| **Customer p99, worst 10 s after it** | **295 ms** | not recorded | **522 ms** | **198 ms** |
| Failed requests | 0 | not recorded | 0 | 0 |
| Keys lost or wrong | not checked | not checked | 0 of 1,252,791 | 0 of 651,875 |
| Sampled segments below the threshold | not checked | 0 of 5,718 | 0 of 7,455 | not checked |
| Nodes found that drop pieces; that serve only audits | 4 of 4; not checked | 4 of 4; 4 of 4 | 4 of 4; 0 of 4, checked too early | not checked |
| Time that its host withheld from the median coordinator | 3 to 7% | not recorded | 17 to 21% | |

The full size had 20,156 nodes on 219 machines of 4 cores, 12 coordinators of 8 cores with 5 replicas, and 80 gateways and 32 workers of 4 cores. Customers sent 16,000 requests
a second, and 3,036 nodes were cut off. The half had as many nodes, and half of the rest.

[Later runs](fleet-time.md) have an unattended procedure, and a table of where the time goes.

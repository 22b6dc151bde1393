# Pacing background bytes

**Decision.** Version 2 of the piece protocol slices background messages, and the receiver acknowledges some slices with its clock. The sender
(`internal/rpc/pacing`) estimates the link's rate from the one-way delay, and sends 8 ms of it at a time. A node paces its responses to all workers together.
A worker paces its puts to each node. Foreground bytes are never delayed, but background bytes yield the time that they take.

## The problem

On links of 4 Mbit/s, repair tripled the latency of customers' reads. On `--links home` the p95 was 6.7 to 7.3 times its baseline, and 10 of 119 honest nodes
were contained. Priorities existed, but the queue was in the modem. A prototype with a known rate reached 1.5 times, for 8% more repair time. A real node knows no rate.

The floor is the link time of one write: a read waits for the slowest of 29 nodes, so it meets nearly the longest queue of any.

## Options

| Question | Choice | Alternative |
|---|---|---|
| Which signal? | The receiver's clock in an acknowledgment | `TCP_INFO` needs no protocol change. But it sees only as far as the next TCP proxy or tunnel, mixes both directions, and cannot be tested in virtual time |
| Who paces puts? | The worker, with the same code | Grants from the node would cost every put a round trip. Slow reads of the socket cannot hold back the first window |
| Which unit? | Slices of any size, beside one fragmented message | With frames of 64 KiB, an audit waits 0.5 s behind one at 1 Mbit/s, and an urgent range behind a whole message |
| Timer or kernel? | A timer | See below |
| How low? | 24 KiB/s | Yielding completely to the owner's own uploads would stop repair. The first floor, 72 KiB/s, was above `service.minimum_rate`, but [filled shared lines](shared-lines.md) |

## Real TCP

One node and its clients ran in separate network namespaces, with BBR. Between them were a router with `tbf` (a queue of 2 s from the node and 1 s to it) and a delay line of 40 ms.
The kernel has no `netem` or `fq`. Each worker kept three reads of 128 KiB in progress for 12 s, while a customer made about 120 reads of 4 kB, which take 43 ms on the idle link.
Each row is one run on a loaded machine, and CPU time is the node's.

| Link and load | Node | Customer's p50, p95, maximum, ms | Repair reads; puts, kB/s | CPU, ms |
|---|---|---|---|---|
| 4 Mbit/s, one worker | Unpaced | 128, 158, 239 | 423 | 62 |
| | `SO_MAX_PACING_RATE` at a known 440 kB/s | 58, 87, 103 | 423 | 61 |
| | Timer, grants of 40 ms | 68, 112, 159 | 425 | 97 |
| | **Timer, grants of 8 ms** | 56, 75, 156 | 413 | 173 |
| Four workers | Unpaced | 204, 323, 368 | 410 | 75 |
| | `SO_MAX_PACING_RATE` as above | 197, 296, 309 | 410 | 76 |
| | **Timer** | 58, 75, 160 | 393 | 183 |
| One worker that also puts at 40 Mbit/s | Unpaced | 126, 154, 274 | 400; 1,328 | 214 |
| | **Timer** | 62, 106, 163 | 346; 4,171 | 725 |
| One worker, and another program's endless upload | Unpaced | 163, 217, 313 | 206 | 52 |
| | **Timer** | 134, 158, 200 | 65 | 116 |
| 50 Mbit/s, two workers | Unpaced | 116, 120, 123 | 5,754 | 327 |
| | **Timer** | 47, 59, 88 | 5,817 | 499 |

Kernel pacing is as good for one connection, and free. But it limits each socket, so the node would have to divide the rate among the sockets that have bytes at each moment, and it makes no room
for a customer's response. It would still need the estimate, and its bytes wait in the socket, ahead of an audit. The timer costs about 1% of a core, or 4% with puts.
The unpaced puts were slow presumably because their TCP acknowledgments waited in the uplink's queue.

## What each change gained

The simulated lines are those of the package's tests, at 4 Mbit/s and 40 ms unless stated.

| Change | Before | After |
|---|---|---|
| Empty the queue after each decrease, and then send a short slice. Otherwise the standing queue became part of the base delay | p99 of the wait 57 ms | 30 ms, together with a rule that takes slices which arrive closer than the link can send them for the receiver's delay |
| Hold a short queue with pauses, and lower the rate only after a second | Utilization 0.98, p99 32 ms | 1.00, 25 ms, with grants of 8 instead of 10 ms |
| Bound the first round trips by a window. A token bucket passes the first bytes at once, so the rate grew eightfold twice | Queue of 2.5 s, once | 0.4 s |
| Mark each flow, not each link. Two flows in turn had given all marks to one | Utilization 0.69 beside a slow peer | 0.94 |
| Bound the first decrease to 15%, and measure the delivered rate for longer under jitter | Utilization 0.73 with stalls of 50 ms | 0.94, but with a median wait of 36 ms |
| Without customers, use grants of 80 ms and a target of 250 ms | Node's CPU time on `internet` links 1.5 times the unpaced | No more than the unpaced, in the last run below |

A node takes every connection without background requests for a customer's, and tells workers in its acknowledgments. That first counted a worker's audits before its first repair, and a gateway's lone
piece challenge, so a third of the bytes were paced finely in a storm without traffic. Requests must now continue for 2 s.

## The storm

These are three alternating runs of the command in [Performance](../docs/performance.md#repair-on-home-links), each on 16 cores of an otherwise idle machine that ran both profiles at once. Latencies are
multiples of their baseline. 6e18edfb also has other changes to repair. In two local runs each of e9dabad5 with only protocol version 2 disabled, the read p50 was 3.1 and 3.3 times on `slow`, and 8.3 and 5.8 on `home`.

| | `slow`, 4f7bc215 | `slow`, 6e18edfb | `home`, 4f7bc215 | `home`, 6e18edfb |
|---|---|---|---|---|
| Read p50 | 3.17, 3.23, 3.17 | 1.54, 1.48, 1.42 | 9.6, 12.1, 10.6 | 2.07, 2.00, 1.79 |
| Read p95 | 2.32, 2.47, 1.66 | 1.18, 1.08, 1.21 | 7.9, 9.2, 7.0 | 2.15, 1.64, 1.62 |
| Read p99 | 2.72, 2.59, 2.27 | 1.22, 1.10, 1.14 | 6.9, 8.2, 8.7 | 2.33, 1.85, 1.53 |
| Write p50 | 2.59, 2.61, 2.37 | 1.02, 1.07, 0.99 | 6.1, 5.6, 5.8 | 1.14, 1.09, 1.07 |
| Write p99 | 2.43, 2.66, 2.12 | 1.28, 1.27, 1.26 | 8.7, 8.2, 7.4 | 2.60, 1.35, 1.42 |
| Time to safe, s | 18.7, 20.5, 19.8 | 21.9, 20.4, 20.9 | 32.6, 32.8, 32.7 | 39.7, 36.0, 39.0 |
| The same over the links' time | 1.23, 1.20, 1.20 | 1.38, 1.29, 1.32 | 2.39, 2.27, 2.33 | 3.05, 2.64, 2.88 |
| Honest nodes contained | 0 | 0 | 8, 8, 7 | 0, 3, 2 |
| Nodes' CPU time, s a segment | 0.40, 0.32, 0.26 | 2.4, 2.1, 1.8 | 0.21, 0.20, 0.20 | 2.5, 2.2, 1.7 |
| Worker's CPU time, s a segment | 0.66, 0.67, 0.58 | 0.90, 0.97, 0.89 | 0.65, 0.57, 0.52 | 1.08, 1.01, 0.85 |

The first paced run of each profile waited long for its virtual machine's host. The nodes' CPU time is a wake-up for each slice and acknowledgment, and is about 2.5% of a core for each node.
With customers on loopback, a storm of 32 MiB segments moved 763 instead of 783 MB/s, and cost the nodes 20% more CPU time, in one local run each.

**The target of no contained node was missed on `home`.** In a traced run, those were the three nodes that share one line of 0.85 to 2.1 Mbit/s, where each needs 2. Their round trips reached 3.4 s, and a local
cluster's `audit.timeout` is 4 s. With the default of 15 s, none was contained in two runs. Their paced bytes were only about 30 kB/s each. The suspect is the worker's piece challenges, which follow slow
reads, are not paced, and precede audits on their connection. [A later trace](shared-lines.md) confirmed that, and the causes are removed. Shrinking the window after a round trip of 1.2 s changed nothing (3, 0 and 2 nodes), and was not kept.

`storm --nodes 1008 --segments 300 --size 32MiB --links internet --uploads 0 --downloads 0` on 32 idle cores moved 1,866 MB/s before the first version (3e880734) and 1,846 with it, in one run each.
The worker's CPU time was 195 and 193 ms a segment, and the nodes' 222 and 156.

## Busy workers and CPU time

A worker that is short of CPU time reads its sockets late, and so its clock shows a queue. In a wide fleet a node's responses are sparse. The pacer measured the delivered rate between two of them, which was
only that of the demand, and adopted it. A congestion now ends wherever the link had the time to become idle. These are counts of the nodes, in one storm each with 1,500 nodes in shared processes and a worker limited to 0.3 cores.

| | Before | After |
|---|---|---|
| Grants; those at a rate below the initial one | 66,600; 20,500 | 44,600; 2,800 |
| Marks | 52,400 | 35,700 |

In such a fleet each worker also sends a node only one call in several seconds. No flow then had the two samples that the rate needed, and responses queued at the initial 256 KiB/s for up to 1.4 s.
A flow's first acknowledgment now raises the initial rate to that at which its frame would have taken the whole round trip. [A worker's cost](worker-cost.md#measurements) has the gain.

On loopback with 32 MiB segments, 40 segments took 13,100 grants, 7,000 pauses and 5,500 marks. A grant is at most one write, so links above 16 MB/s paused every 2 or 3 ms. They now send the whole quantum.

| Attempt | Result |
|---|---|
| The whole quantum, together with the next row | 5,600 pauses, and 1,100 instead of 2,900 above 16 MB/s. In the startup it halved the use of a simulated gigabit link, so it applies only afterwards |
| A quantum as long as the receiver's jitter, up to 24 ms | No fewer marks. Not kept |
| One mark for three grants instead of two | The queue after a tenfold fall of the rate lasted up to 3.3 s instead of 2.9. With the short interval during a congestion, a false clock got more samples than an honest one, and lowered the utilization to 0.71. Not kept |

With both changes, `storm --nodes 140 --segments 100 --size 32MiB --traffic-size 256KiB --uploads 4 --downloads 12` on loopback and 32 cores cost the nodes 145, 135 and 190 ms a segment. Alternating runs with version 2 of the
protocol disabled took 282, 138 and 131 ms. The highest of each waited for the machine's host. The others differ by about 4%, where earlier runs on 4 saturated cores differed by 20 to 30%. The paced code without the changes did not run on
32 cores, so part of that difference may be the machine's.

## The storm needs spare cores

On 6 cores, beside four other clusters, fd4212c8 raised the read p50 on `slow` 1.95 times, where fb0654f6 had measured 1.46 on 8 cores. I took the run for link-bound, and looked for a regression.
There is none: the commits have about the same figures under the same conditions, and the figures follow the free CPU time. The nodes, the worker and the links' emulator share their cores with the gateway.

These runs used a loaded machine. Those with a number of cores had a higher scheduling priority than its other processes. Each row is one run, and the commits of a group ran at the same time.

| Cores | Commit | Read p50 | Write p50; p99 | Time over the links' | Listing p95 |
|---|---|---|---|---|---|
| Shared with other processes | fb0654f6 | 2.22 | 1.77; 2.32 | 1.52 | 15.8 |
| | 44c2fd4f | 2.12 | 1.80; 2.36 | 1.57 | 12.4 |
| | fd4212c8 | 2.29 | 1.81; 2.00 | 1.60 | 12.0 |
| 3 | fb0654f6 | 1.82 | 1.62; 2.14 | 1.62 | 9.0 |
| | fd4212c8 | 1.93 | 1.55; 2.78 | 1.54 | 8.9 |
| 4 | fb0654f6 | 1.49 | 1.14; 1.63 | 1.35 | 5.2 |
| | fd4212c8 | 1.45 | 1.13; 2.09 | 1.28 | 3.8 |
| 8 | fd4212c8 | 1.37 | 0.89; 1.05 | 1.25 | 1.0 |

A listing crosses no emulated link, so `storm_list` in `latency_over_baseline` shows whether a run lacked CPU time. The nodes need 0.7 s a segment on this machine, and needed about 2 s [on the other](#the-storm).
That probably explains why 6 cores there resemble 3 here, but the run on 6 cores did not record the listings.

| Three runs of 5ec31b77 on 8 cores | `slow` | `home` |
|---|---|---|
| Read p50 | 1.41, 1.39, 1.41 | 1.70, 1.62, 1.57 |
| Read p95 | 0.75, 0.81, 1.25 | 1.59, 1.34, 1.57 |
| Write p50 | 0.91, 0.97, 0.94 | 1.05, 1.03, 1.05 |
| Write p99 | **1.58, 1.60**, 1.25 | **2.06**, 1.43, 1.27 |
| Time over the links' | 1.25, 1.22, 1.26 | 3.21, 3.32, 3.27 |
| Honest nodes contained | 0 | 0 |

The write p99 missed its target in the marked runs. A repair on `slow` has about 80 writes, so it is their maximum. In a traced run, where it was 1.14, repair raised an upload's time to its quorum from about 44 ms to at most 70.
The grace period is as long as that time, so a delay before the quorum counts twice. A shorter one was not tried, and would cost more uploads a second log entry.

## Wrong guesses

- A queue confirmed by three samples instead of two was meant to resist noise. It lengthened every queue in the simulation, and lowered the utilization beside a slow peer from 0.88 to 0.62.
- A slower growth of the rate (0.6% a round trip instead of 1.5%) did not shorten the queue on `--links slow`: the read p50 stayed at 1.72 times, because the queue stood at the threshold for longer.
- Pacing all unreported reads did not fix [probes-2](bugs/probes-2-go-clients-make-slow-node-unpaid.md), although pacing some of them does.

## Limits

- A busy worker looks like a queue. With stalls of up to 150 ms the link is 89% used, and customers wait about as long as the stalls.
- A peer that falsifies its clock lowers the node's background rate by up to a fifth in the tests. The floor bounds anything worse.
- Three nodes on a line of under 0.6 Mbit/s exceed it with their floors. Each flow then keeps its lowest recent round trip plus 100 ms in flight, and that round trip can include a queue.
- Workers pace their puts to one node independently, so several that start together overshoot for a round trip.
- Peers of version 1 are not paced, and neither is urgent repair. A call that was sent before its segment became urgent stays paced.

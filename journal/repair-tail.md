# The tail and the start of a storm

**Decision.** The scheduler divides the injured segments among the workers by their measured rates. A saturated worker leases only a second beyond the setup of
its next batch and [the writes of its last](worker-cost.md), and releases what it would finish long after the others. In the tail, idle workers take over small repairs without the holder's help.

## Problem

In [a run of the full fleet](current-injuries.md#the-tail-of-that-run) at bda89f37, 96% of a million segments were committed after 28.5 s, and the rest after 39.8 s.
Hosts withheld up to 60% of some workers' time. One worker had leased 22,500 segments when it had finished 4,200, since only memory bounded the rebuilt pieces.
All workers therefore read early and committed late: 27,000 segments a second at first and 53,000 at the end, which slowed the customers.

The floor is the workers' CPU time. A machine of four cores repairs about 1,400 segments a second, so 32 need 21 s, after 1.5 s until the first leases.
A batch has a fixed cost of about a second, for one call to each of 13,000 nodes. Small batches would end the tail and double the bulk.

## Options

| Option | Verdict |
|---|---|
| Lease at most a few seconds of any worker's own rate | Not built. On slow links the rate follows the work in progress, so [the limit collapses](repair-worker.md#the-backlog-of-slow-jobs) |
| **That limit, only while more work cannot raise the rate** | The worker is *saturated*: goroutines wait for processors, or 2,048 segments are in progress. The first test alone misses a worker that waits for its kernel |
| Halve the batches as the queue drains | Not built. Each round of batches costs a second |
| **Give each worker its part of the waiting and leased work** | It takes about one reduced batch each, and changes nothing for a single worker. While the work still grows, batches keep their size |
| **A saturated worker releases its excess** | It corrects a wrong rate. A shard releases a segment once, and never an urgent one, so no loop is possible |
| Take over any segment that has had no progress for a second while a worker is idle | Rejected before it ran. It would duplicate every small batch on home links |
| **The same for repairs under 256 KiB, in the tail** | Half of the workers are idle, nothing waits, and the rest is under 8% of the recent plans or has stalled for 3 s. The holder keeps a segment until the other stores a piece |

Up to 16 small urgent segments of a shard can be taken over after 2.5 s at any time. Each segment has two early takeovers at most. Larger repairs keep the ages of 10 and 60 s.

## Measurements

`TestWorkersFinishTogether` models 32 workers with rate errors of 20%, without the limit on a saturated worker and without takeovers.

| Three workers have a third of the rate | Before, s | Parts alone | With releases | Floor | Released |
|---|---|---|---|---|---|
| Never | 21.5 | | 22.0 | 19.3 | 0 |
| From the start | 46.5 | | 24.0 | 20.8 | 1.3% |
| After 10 s | 43.5 | 41.5 | 23.5 | 20.0 | 3.3% |

Real processes ran alternately on six cores of a loaded machine: `storm --nodes 700 --nodes-per-process 50 --workers 4 --worker-cores 0.25 --cpu-spread 8 --segments 30000 --health 52-54 --shards 32`.
The second row has the parts, the releases, the limit and the failing regions below, which were not timed apart. No object was lost or wrong.

| Build | Time to safe, s | Until none is urgent, s | Bytes moved over `minimum_bytes` |
|---|---|---|---|
| 44c2fd4f | 20.0, 19.6, 28.1 | 4.5, 5.2, 3.0 | 0.88 each |
| 6d5defa6 | 16.7, 14.7, 15.1 | 2.4, 2.7, 2.7 | 0.88 each |

The costs elsewhere:

| Run | 44c2fd4f | After |
|---|---|---|
| One worker, 100,000 segments on 400 nodes and 32 idle cores: segments a second | 7,245 (contended host), 12,672, 11,883 | 11,507 (contended), 12,898, 12,511 |
| Eight workers, 6,000 segments on `slow` links: bytes moved over useful bytes | 1.05, 1.18, 1.06, 1.06 | 1.16, 1.05, 1.10, 1.08, 1.10 |

Workers of v0.3.0 report no backlog, so new coordinators first mistook their work for a tail, and one mixed run moved 1.39 times the useful bytes. Their requests now exclude a tail.

## The stalled worker

The full fleet at fa84df88 had everything but the takeovers. 99% were safe after 28.9 s, but the last 156 segments after 44.7 s. Their worker sent nothing for 17 s, with one core busy.

That worker had no profile. Two other slow ones spent 5.5 and 3.2 s in `movePiece`. A piece that has waited 3 s in a queue looks for a vetted idle node, and all of that fleet's nodes were unvetted.
Each search visited 17,000 nodes, on the goroutine that starts the writes, so the queues grew older. A pass now visits 200,000 nodes at most, and a tick ends after 20 ms.

**Wrong guesses.** A similar stall of 4 s in the first run looked like garbage collection at the memory limit. The first fix counted the searches, but as cheap ones. And a release
needs the holder, which in this case did not count as saturated: its segments were nearly complete, and it used one core.

## The start

Marking 3,000 nodes offline takes 5 s, and the first batches are leased after 1.5 s. They read from the lost nodes that are not yet marked, and select them as targets. The replacements
of those targets then form small calls. A worker now avoids a region while its nodes go offline at a high rate. Two workers on 7,000 nodes, in one run each:

| | Read calls | Write calls | Repaired after 3.2 s | Safe, s |
|---|---|---|---|---|
| Without | 54,172 | 17,417 | 19 | 8.6 |
| With | 49,993 | 2,411 | 3,418 | 7.9 |

On the full fleet, 56,000 segments were repaired after 6 s, instead of 14,000. The rest of that start is the latency of a batch, during which the workers are already busy.

## The observer

`seconds_to_safe` waited for empty queues, and so for the pieces beyond the threshold. It now ends with the first fresh scans that find no injured segment. The earlier figure is
`seconds_to_finished`, which all rates still use. In the second run they were 44.7 and 46.2 s.

## A worker's CPU time

The profiles of 16 workers are flat: receiving 12%, verifying 9%, collection 9%, coding 7%, reviews of slow calls 7%, dials 5% and the policies of changed views 4%.
The kernel and the test network's tunnel take nearly as much as the process. Two changes followed, and neither was timed by itself:

- A batch has 7,600 instead of 5,900 segments, for about as many calls.
- A session with over 4,096 calls ranks the holders of a slow call only after four mean latencies. Those rankings were 4.8%, and the substitutes that they led to 0.3%.

**Not built:** choosing sources to cover a batch with fewer nodes. A segment needs 29 of its 45 holders, and the present greedy choice already uses only three quarters of the nodes.

## The full fleet with all changes

One run at 8fda35be was safe and finished after 29.3 s. Its timeline and the customers' latencies were not kept. Each worker's metrics show 16,000 to 38,000 segments, by its speed, and all workers
ended within about 4 s. The rankings for slow calls fell only from 4.8 to 2.9% of the CPU time. Most workers now had calls that waited for the background rate for most of the run, so
less CPU time alone may not shorten it.

## Takeovers behind a slow shard

In the full fleet at 7667c9b6, the writes ended after 22 s and the commits after 25. Only the new control leader was late: its commits waited 1.6 to 2.2 s for [their window](coordinator-cost.md).
Idle workers then took over 5,800 segments of its shards, whose results were most likely waiting there already. That added 0.8 s of commits to the same queue, by calculation.
A lease now does not age while the shard has one of its commits in progress, except for its urgent segments. That change has run only in the tests.

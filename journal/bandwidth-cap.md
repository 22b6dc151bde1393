# The cluster-wide bandwidth cap

**Decision.** The control leader leases the exact bytes of calls that are already waiting, from a token bucket at 96% of the limit.

## Problem

Repair must stay below `repair.bandwidth_limit` in every 10 s window, over any number of workers and
across a change of leader, and still finish within 1.15 times minimum bytes / limit.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| Give each worker or shard a fixed share | An idle or dead holder wastes its share, and nothing orders work across shards |
| Charge a batch when it is leased | A batch runs as a burst, hedges and retries are unknown then, and one 64 MiB segment is 130 MB |
| Lease a stock of bytes that a worker spends over time | What expires unspent is lost, and what is hoarded becomes a burst |
| Lease the exact bytes of calls that already wait | Chosen |

A worker asks for at most 50 ms of the limit at a time, and must start those calls within 250 ms on
its own monotonic clock, [plus its round trip](bugs/rebuild-3-distant-worker-gets-no-bandwidth.md). The control leader spaces the leases with a token bucket at 96% of the
limit, and confirms its leadership with a quorum after each. A new leader waits 400 ms, plus the longest round trip.

The bucket alone admits 0.96 x (10 + 0.25 + 0.1) s of the limit plus one lease in a window, which
is 99.9%. It was 95% until a storm of 64 MiB segments took 1.099 times bytes / limit, with no margin to its target. That bound fails when one piece exceeds 50 ms of the limit. I first planned to pace inside
a piece, but a paused message would block the other large messages of its connection. So the leader
also keeps a sliding window of its leases, and refuses one that would exceed it. A new leader does
not inherit that window; docs/guarantees.md states the resulting limit.

Order is separate from bytes. Under a limit a batch is 250 ms of it, and a worker takes another only
when less than one batch waits for leases, so little work is leased ahead of more urgent work.

Only piece bytes are counted. Merkle paths and orders add about a quarter to a 1 KiB piece; counting
them would make a ratio of 1.15 to the piece bytes impossible.

## Measurement

A development cluster with 210 nodes and one worker on a shared machine, 9,912 segments of 29 KiB,
limit 30 MB/s. The peak is from the byte counters of `admin status`, sampled several times a second;
it is not an independent count at the nodes. Each row is a single run.

| Run | Load average | Time | Time / (minimum bytes / limit) | Peak 10 s / limit |
|---|---|---|---|---|
| Undisturbed | 140 | 28.6 s | 1.056 | 0.961 |
| Control leader killed after 6 s | 64 | 28.2 s | 1.137 | 0.959 |

In the second run the counters ended 1% below the minimum bytes. That coordinator also led shards,
and a new shard leader does not count the bytes that a lease had reported before it took over.

## The emergency limit

One limit cannot suit both ordinary churn and the loss of two regions. `repair.emergency_bandwidth_limit` replaces it while a segment is urgent, and from when
the injured segments would need over a day until none is left. Each shard reports its demand, including the leased segments, and the control leader decides.
Workers learn the decision from its responses, and use it only to size their requests. It is off by default, because only the operator knows the price of bandwidth.

These are single runs of `nimbara-lab simulate --skip-detection --nodes 2000 --sample 10000`, with 90 million segments and a limit of 5 GB/s. The fleet and the
sample are a tenth of the default, so the tail estimates are coarse.

| Loss | Emergency limit | Until not urgent | Until safe | Segments lost if 15% more nodes fail after a day | Bytes until settled |
|---|---|---|---|---|---|
| One region | None, or 50 GB/s, which stays unused | 0 | 4.7 h | 7 | 3.2 PB |
| Two regions | None | 49 min | 8.5 days | 117,053 | 5.2 PB |
| Two regions | 50 GB/s | 2 min | 16.9 h | 547 | 6.7 PB |

| A region returns after | 1 h | 4 h | 12 h |
|---|---|---|---|
| Bytes moved meanwhile, including ordinary repair | 15 TB | 69 TB | 213 TB |
| Pieces replaced although they existed | 0.7 TB | 2.1 TB | 5.8 TB |

None of those three uses the emergency limit.

- Ending the emergency once less than a day remains was rejected by calculation: the last tenth would take that day, and two regions 39 hours in all. The control group
  [stores that state](bugs/scale-8-failover-ends-emergency.md) for the next leader.
- A second allocator for moves and background repair was not built, because a worker's byte lease mixes all kinds of work. In an emergency the scheduler spaces their
  batches at the ordinary limit instead, which holds only on average.

On a local cluster with limits of 200 kB/s and 4 MB/s, the counters rose by 0.19 MB/s before the second was set, by 3.7 and 3.8 MB/s while segments were
urgent, and by 0.19 MB/s from a lowest health of 41.

# Urgent repair beside a large backlog

**Decision.** A small repair that an outage in progress is about to make urgent goes first, and runs like an urgent one. One that becomes urgent during its lease gets
a second lease at once. Commits with an urgent segment have their own queue.

## Problem

In [the full fleet](fleet-scale.md), the few hundred segments below 41 took 13 to 14 s from the first offline node. The last node is marked after 6 s, and a segment
becomes urgent only with its last lost holders. But it is injured from its first, so it was usually part of a batch of thousands by then.

A trace on one machine showed the same. The table follows one such segment, in a worker with 3,600 others in progress.

| Seconds | Event | The wait |
|---|---|---|
| 2.8 | Leased at a health of 46 | |
| 5.2 | The shard ranks it as urgent, within 0.1 s of the offline mark | |
| 6.5 | The worker repeats its read | The batch's goroutine was still submitting the other reads |
| 8.8 | The read is handled | Thousands of runnable goroutines, and the rebuilds of the batch |
| 10.4 | The pieces reach the delivery | The same goroutine rebuilt the rest of the batch first |
| 12.2 | The receipts | The delivery handled 50,000 other pieces first |
| 12.4 | The commit | |

An urgent batch of its own took 0.1 to 1 s in the same worker. The takeover after 2.5 s made such batches, but for one shard at a time.

## Options

| Option | Verdict |
|---|---|
| Detect urgency outside the batch's goroutine | Not built. The job's state belongs to that goroutine, and a stalled worker would still hold the segment |
| Revoke the lease | Rejected. The holder would drop rebuilt pieces while the health falls |
| **Let the segment wait for a second lease, and do not tell the holder** | Any worker's urgent loop takes it. It applies to repairs under 256 KiB, and to one in 8 leased segments, at most 64 in a row for a shard |
| Treat a predicted segment as urgent everywhere | Rejected. A wrong prediction would start repairs within the grace, and raise the bandwidth limit |
| **Give it the lowest rank that is not urgent, and a group of its own in the worker** | A wrong prediction only reorders due work, and exempts at most 256 small repairs of a batch from the background rate |
| **Also answer requests for urgent work with that rank** | A full worker asks for nothing else for seconds, so a quarter of the segments still became urgent without it. An outage gets 2,048 such repairs at most |

The prediction is the one by which workers already [avoid a failing region](repair-tail.md#the-start). It does not see the loss of an owner or of scattered nodes, which the second lease covers.

## Measurements

`storm --nodes 4200 --nodes-per-process 100 --production-settings --shards 128 --workers 2 --worker-cores 0.6 --segments 50000 --set repair.urgent_threshold=42`, without traffic, ran on 6 cores
of a loaded machine. The threshold of 42 gives 104 urgent segments instead of about 6. Each run started from one copy of the preloaded cluster, had the mechanisms switched in one traced build, and ended
about 17 s after the detection, without its checks. The last node was marked after 5.7 to 6.2 s. Cells are the seconds until no segment was urgent.

| Workers | Neither | Second lease and commit queue | Also the prediction |
|---|---|---|---|
| With a resident heap, alternating | 11.0, 9.2, 11.9 | 10.6, 8.3, 12.0 | No segment became urgent, 3 of 3 |
| Still touching their heap, at a quarter of a core | 11.4, 9.0 | 11.1, 14.7 | 7.8, 11.2 |
| Earlier builds, one run each | 13.3 | 7.7 | None urgent, without the last option above |

- **The second lease alone is no reliable gain on saturated cores.** Its segments had medians of 0.7 to 1.9 s with a resident heap, but in the slow runs every call to a coordinator, or every step in the worker, took over a second.
  Go's scheduler has no priorities. A loss that is not regional gets only this.
- By calculation, a segment in a small batch costs the nodes 17 ms, so 500 cost under 1% of a million in large ones.
- With traffic and a core for each worker, one run without the last option took 6.5 s, and one with it had no urgent segment.

Five alternating pairs ran to the end, with a core for each worker. The machine's load average was up to 90 in the first three, and their 6 cores were full.

| | Neither | Both |
|---|---|---|
| Until none is urgent, s | 9.2, 11.9, 18.6, 13.6, 8.8 | No report had one. The trace has one segment in one run, for 0.3 s |
| Safe, s | 21.4, 21.5, 24.7, 23.3, 18.6 | 17.4, **29.3**, **33.0**, 21.5, 18.6 |
| Bytes moved, MB | 2,623 to 2,626 | 2,623 to 2,630 |

The medians of the time to safe are equal, but the noise could hide a cost.

**The full fleet** took 11.9 s at 8ce72b3c and **6.1 s** at 7667c9b6, one run each, with 461 and 567 endangered segments. The second also had calmer hosts, and faster workers and coordinators.

**Liveness.** In the first of those runs the control leader marked nodes every 0.3 to 1 s, instead of every 0.2 s. Each evaluation took the audits' mutex before its proposal. It now does so only for a disqualification.

**The start of the bulk** was not changed. In that first run it waited for [the background rate](background-rate.md), which stayed below 30 cores for 4 s.

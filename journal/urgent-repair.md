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

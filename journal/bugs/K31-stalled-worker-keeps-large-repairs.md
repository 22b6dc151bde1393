# K31: a stalled worker kept its large repairs for a minute

**Found by** a model, in a run of the full fleet: a worker [sent nothing for 17 s](../repair-tail.md#the-stalled-worker). Only repairs of small segments were taken over early.

**Cause.** A shard cannot tell a stalled worker from one whose lease waits behind its other work, so a repair that is not urgent got 60 s.

**Fix.** A worker states in its renewals that none of its transfers has ended for 5 s or advanced for 10 s, unless it waits for the bandwidth limit. Its injured segments then age like urgent
ones, for up to two takeovers. An idle worker starts their repair 15 to 20 s after the stall.

**Test.** `TestIdleWorkerTakesOverLargeRepairsFromOneWithoutTraffic` fails without the fix. It was not run on separate processes.

**A worker that is only slow** still kept them for 60 s, because a takeover repeats the reads. They now age like urgent ones in the tail too, when half of the workers are idle, for up to two
takeovers. Such a takeover counts against the holder's fitness only from 30 s. `TestIdleWorkerTakesOverALargeRepairFromASlowOneSoon` was the expected failure.

| `storm --nodes 98 --workers 4 --links slow --size 64MiB`, on a loaded machine | Seconds to safe, before; after | MB moved, before; after |
|---|---|---|
| 16 segments | 34.8, 35.0; 33.2, 33.9 | 2,087, 2,087; 2,086, 2,086 |
| 2 segments, and all workers behind one link of 30 Mbit/s, so that no takeover can succeed | 99; 88 | 319; 343 |

**What remains.** The cause of that one stall is still unknown.

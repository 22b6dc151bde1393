# K31: a stalled worker kept its large repairs for a minute

**Found by** a model, in a run of the full fleet: a worker [sent nothing for 17 s](../repair-tail.md#the-stalled-worker). Only repairs of small segments were taken over early.

**Cause.** A shard cannot tell a stalled worker from one whose lease waits behind its other work, so a repair that is not urgent got 60 s.

**Fix.** A worker states in its renewals that none of its transfers has ended for 5 s or advanced for 10 s, unless it waits for the bandwidth limit. Its injured segments then age like urgent
ones, for up to two takeovers. An idle worker starts their repair 15 to 20 s after the stall.

**Test.** `TestIdleWorkerTakesOverLargeRepairsFromOneWithoutTraffic` fails without the fix. It was not run on separate processes.

**What remains.** A worker that is only slow keeps them for 60 s, because a takeover repeats the reads. The cause of that one stall is still unknown.

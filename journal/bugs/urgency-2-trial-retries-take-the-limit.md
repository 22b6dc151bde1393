# urgency-2: failing trial retries took the bandwidth limit

**Found by** a model that tested the fix of [scale-6](scale-6-urgent-retry-delay-outlasts-outage.md), with 20 urgent segments that kept failing in 128 shards.

**Cause.** Each shard had one trial in progress at all times, at the lowest rank, so the trials' rate grew with the number of shards.

**Fix.** The failing trials of all shards share a tenth of `repair.bandwidth_limit`, or of 1 GiB/s without one.

**Test.** `TestFailingTrialsStayWithinTheirRate` fails without the fix.

**Cost.** With large segments or a low limit, trials are rare, and a segment can wait for its own retry delay as before.

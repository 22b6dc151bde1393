# K52: one customer beyond its rate limit slowed down repair

**Found by** a model that reviewed the [background rate](../background-rate.md).

**Cause.** The latency of a transfer included its waits for the account's rate limit, so the controller took them for an effect of repair.

**Fix.** An operation that the limit has refused once counts as load, and gives no latency sample.

**Test.** `TestUploadThatWaitsForItsRateLimitIsNoLatencySample` fails without the fix. It was not run on separate processes.

**What remains.** The loss of a zone raises every latency, and repair that is not urgent yields until the gateways have adopted the new baseline.

# verdicts-1: a node that fails every challenge on purpose conceals a small loss (open)

A model that tested the fix of [fleet-2](fleet-2-deliberate-failures-reinstate-cheater.md) found it. Twelve nodes lost 2% of their pieces, failed
every first challenge, and proved what they had at the recheck. Six were reinstated.

**Cause.** The recheck covers a sample of about 53 later failures, and tolerates one. By calculation, that disqualifies such a node in 29% of
its suspensions. It is unpaid and unhealthy for the day of each, and its unproven pieces stay marked lost.

**Not built.** There was no time for an attempt. A probation of fresh challenges, whose failures are final, should close it. That needs a stored
state, and delays the reinstatement of an honest node that has restored its disk.

**Expected failure.** `TestLossOutsideTheSampleOfFailuresPreventsAReinstatement`.

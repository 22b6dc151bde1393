# Passes from before a pause kept the circuit breaker closed

**Found by** a model that tested the fix of [sampling-3](sampling-3-failover-bypasses-circuit-breaker.md), which caused it.

**Symptom.** 60 of 91 nodes began to fail while audits were paused. With a budget of 10 kB/s, up to 61 audits then failed and 3 nodes were suspended. In 5da6c0df, 12 failed.

**Cause.** A node without a recent result counted as passing, however old its pass was.

**Fix.** After the start of a term, a majority of the recent results alone opens the circuit breaker too, as in 5da6c0df. Letting only the stored passes
expire was rejected: with a short budget, the stored failures of a small minority would then keep it open.

**Test.** `TestPassesFromBeforeAPauseDoNotOutweighRecentFailures`.

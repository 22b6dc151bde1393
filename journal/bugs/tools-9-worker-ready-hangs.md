# tools-9: a worker's `/ready` hung without a quorum

A model that tested the product found it. No response came in 40 s.

**Cause.** The check retried a call until the request ended.

**Fix.** Every readiness check has 3 s.

**Test.** `TestBlockedReadinessCheckIsAnsweredAsNotReady`.

**Cost.** None.

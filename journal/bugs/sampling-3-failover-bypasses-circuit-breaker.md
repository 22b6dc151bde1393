# sampling-3: a failover closes the circuit breaker during a mass failure

A model that tested the product found it. While 56 of 91 nodes failed, a rolling restart of the coordinators suspended all 56.

**Cause.** A new leader inherited only the passing nodes, and results expired by age. A failing node has up to 32 pending challenges, so a round retries few of them, and
the passing nodes were the majority of the results.

**Fix.** A node without a recent result counts by its replicated reputation: as failing if a pending challenge has failed or no pass follows its last attempt. That one rule
covers a failover, a pause, absent workers and a budget that retries a large fleet more slowly than results expire. Deadlines still need 20 recent results.

**Test.** `TestCircuitBreakerStaysOpenWhileFailingNodesAwaitTheirRetry`, for wrong answers and for timeouts.

# sampling-4: a node that recovers and exits within one interval loses its deferred pay

A model that tested the product found it. The statements paid 0 s of 53 s.

**Cause.** Only an accounting interval settled a deferral, and only if the node was paid and serving at that moment.

**Fix.** From feature version 5, a change of facts that ends a recovery settles the deferral first. That covers an exit, an outage, a suspension and a relapse, except
during the few entries in which an interval is recorded.

**Test.** `TestRecoveryBetweenTwoIntervalsReleasesDeferredPay`.

# runbook-1: retired nodes purged the last pieces of objects before they were reconciled

**Found by** a model that followed the runbooks. After an override it retired 40 offline nodes. They returned, got filters and purged 400 pieces
that only the lost metadata had listed. After their reinstatement, 0 of 10 objects were readable.

**Cause.** A disqualified node did not count as unreconciled, because its pieces are not adopted. But they are once it is reinstated.

**Fix.** Garbage collection and `delete-lost` share one rule, which excludes only exited nodes. The alert comes after the reinstatement, because
no command could end it before.

**Cost.** A node that is disqualified before its reconciliation frees no space unless it is reinstated.

**Test.** `TestDisqualifiedNodeGetsNoFilterBeforeItsReconciliation`.

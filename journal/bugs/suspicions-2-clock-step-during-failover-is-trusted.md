# A step of the clocks during a control failover was trusted

**Found by** a model that tested the fix of followup-10.

**Symptom.** All clocks stepped 30 days ahead while the control leader hung. A rule with a date 10 days away then deleted 10 of 10 objects.

**Cause.** The first record of a term always counted as an outage.

**Fix.** Every coordinator keeps its last reading at which the replicated dates were right. A new leader records a step if its monotonic clock does not explain the difference.

**Cost.** The outage then counts as a part of the step, so a date that is written soon afterwards applies late by it.

**Test.** `TestNewLeaderTellsAStepOfTheClocksFromAnOutage`.

# urgency-1: after a restart of their holders, the segments below 29 went last again

**Found by** a model that tested the fixes of [scale-10](scale-10-salvage-is-not-urgent.md) and [scale-6](scale-6-urgent-retry-delay-outlasts-outage.md).
After an outage of 12 s, 299 segments stayed deferred for 45 s, and the emergency ended.

**Cause.** Three refused connections demoted each segment. Trials skipped demoted segments, and no success of another one restored them.

**Fix.** A trial includes demoted segments, and runs at their own health. The success of a demoted segment makes all of them urgent again.
A trial starts no emergency, so a segment that is lost for good keeps none.

**Test.** `TestDemotedSegmentsAreUrgentAgainOnceTheirHoldersReturn` fails without the fix.

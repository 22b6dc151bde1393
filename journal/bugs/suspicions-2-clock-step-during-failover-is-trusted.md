# A step of the clocks during a control failover was trusted

**Found by** a model that tested the fix of followup-10.

**Symptom.** All clocks stepped 30 days ahead while the control leader hung. A rule with a date 10 days away then deleted 10 of 10 objects.

**Cause.** The first record of a term always counted as an outage.

**Fix.** At first, every coordinator kept a reading of its monotonic clock, to tell a step from an outage. A restart loses that reading, so
[an outage is now distrusted like a step](followup-10-fast-clocks-apply-date-rule-early.md).

**Test.** `TestClocksThatStepDuringAFailoverAreNotTrusted`.

# retention-7: a date rule applied a day late

A model that tested the product found it, after a failover of the control leader.

**Cause.** The day's only pass ran at the wall clock's midnight, seconds before the control time reached the date.

**Fix.** A bucket gets another pass when one of its dates has passed by both clocks. An age that downtime leaves short still waits for the next midnight,
because repeating a pass for it would scan each bucket twice a day.

**Test.** `TestDateAppliesOnceTheControlTimeReachesIt`.

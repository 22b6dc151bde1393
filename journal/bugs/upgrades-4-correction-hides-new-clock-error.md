# After the correction of an old clock error, a new one was trusted at once

**Found by** a model that tested the fix of [followup-10](followup-10-fast-clocks-apply-date-rule-early.md). Clocks were corrected by 10 days, and later stepped 5 days ahead.
A date rule that was written 3 s afterwards deleted 10 of 10 objects early.

**Cause.** The untrusted size was a signed sum, so a step back paid for a later step ahead.

**Fix.** A step back cancels only earlier steps. The record cannot tell a correction of slow clocks from a new error, so both wait for their size. Clocks that
show a date before 2026 are ignored, or one boot in 1970 would postpone every new date for decades.

**Rejected.** Trusting a step ahead once it has lasted as long as the lower offset is cheaper, but trusts an error of days after minutes.

**Test.** `TestStepAfterACorrectionOfTheWallClocksIsNotTrusted`.

**Cost.** After most coordinators' clocks were behind and are corrected, a date that is written within the size of that error applies late by it.

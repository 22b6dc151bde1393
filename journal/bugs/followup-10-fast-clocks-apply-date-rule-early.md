# followup-10: a date rule that was written while the clocks were ahead deleted at once

A model that tested the product found it, with every clock 30 days ahead and a date 10 days away.

**Cause.** The date was converted to control time by the present wall clock, so both of its conditions had the same error.

**Fix.** From feature version 5, the control group records whether the wall clock stepped while the control time ran. The conversion leaves out a step
forward until the clocks have kept it for as long as its size. A date that the bucket already had does not become earlier.

**Limit.** Clocks that come back wrong from an outage of the control group look like a longer outage, so a new date that is written then follows them.
Distrusting outages too would make each new date late by the length of the last outage.

**Cost.** After slow clocks are corrected, a date that is written within the size of that correction applies late by that size.

**Test.** `TestDateRuleThatIsWrittenWhileTheClocksAreAheadAwaitsItsDate`, `TestStepOfTheWallClocksIsTrustedOnlyAfterItsSize`, `TestRepeatedDateDoesNotBecomeEarlier`.
`TestClocksThatReturnWrongFromAnOutageAdvanceNoNewDate` shows the limit, and is expected to fail.

# followup-10: a date rule that was written while the clocks were ahead deleted at once

A model that tested the product found it, with every clock 30 days ahead and a date 10 days away.

**Cause.** The date was converted to control time by the present wall clock, so both of its conditions had the same error.

**Fix.** The conversion leaves out each increase of the difference between the wall clock and the control time, until the clocks have kept it for as long as
its size. A date that the bucket already had does not become earlier.

**First attempt.** It distrusted only the steps that a running coordinator saw. Clocks that return wrong from a restart leave the same record as an outage,
and were trusted. Now both are distrusted, so the control group no longer records which one it was.

**Cost.** A date that is written after an outage, or a correction of slow clocks, and within its size, applies late by that size.

**Limit.** Clocks that stay ahead for longer than their error are trusted. Their record equals that of right clocks after an outage, so never trusting them
would make every date late by all the downtime of the cluster's life.

**Test.** `TestDateRuleThatIsWrittenWhileTheClocksAreAheadAwaitsItsDate`, `TestStepOfTheWallClocksIsTrustedOnlyAfterItsSize`, `TestRepeatedDateDoesNotBecomeEarlier` and
`TestClocksThatReturnWrongFromAnOutageAdvanceNoNewDate`. `TestClocksThatStayWrongForLongerThanTheirErrorAdvanceNoNewDate` shows the limit, and is expected to fail.

# accounts-6: a reverted `service.interval` stopped metering

A model that tested the product found it. A gateway reported no download for 5 hours after the setting had been 10 h for 8 s.

**Cause.** A witness slept for half of the interval, and learned of a change only from its next report.

**Fix.** The leader asks for a report at least every 5 s.

**Test.** `TestLongScoreIntervalDoesNotDelayReports`.

**Cost.** None with default settings.

# known-48: a clock step into the previous month closed ledger periods

A model found it by reading. A test confirmed it: the step back closed one period, and the return another.

**Cause.** A period closed whenever the month differed from that of its last interval.

**Fix.** From feature version 3, it closes only in a month after those of its start and its last interval.

**Remains.** The time before a restore and the last 5 s of a killed gateway are not recorded, since no surviving disk has them.
The manual states both. Recording a download before its last byte would put a write of the control group into each one. `TestDownloadIsChargedIfItsGatewayIsKilledASecondLater` is the expected failure.

**Test.** `TestClockStepIntoThePreviousMonthClosesNoPeriod`. It was not run on separate processes, whose clock is the machine's.

**Cost.** After a majority of clocks was ahead by months, the next period lasts until `accounting.period`.

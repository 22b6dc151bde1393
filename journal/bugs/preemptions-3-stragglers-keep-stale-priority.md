# preemptions-3: stragglers keep the link priority of the health at which they were leased

**Found by** a model that tested the product, with default settings. 70 segments rose from 33 to 43 and queued writes for eight targets
at 2 Mbit/s. Three others fell to 34 and had only those targets. They gained no piece in 60 s, and were lost with six more holders.

**Cause.** `promoteIfUrgent` assessed a job's record without the pieces that the job had stored.

**Fix.** Each second, a job group publishes the slots of its unfinished jobs. Their lowest health orders its transfers, also when it has risen.
The three segments then reached 42 within 11 s.

**Test.** `TestSlowTargetsServeTheLowestHealthBeforeStragglersThatWereLeasedBelowIt` fails without the fix.

**Cost.** The last pieces of healthier segments are stored later.

**Limit.** By the code, small segments in one group share its lowest health, and a job that has released its segment does not count the pieces of the next job.

**Replaced.** [Separate delivery](../repair-delivery.md) has removed this mechanism and its unit tests. The scenarios remain in `internal/coordinator/repair`.

# duplicates-2: stragglers filled the worker's memory and blocked the segments of the lowest health

**Found by** a model that tested the product. With `memory_budget` at 256 MiB, 175 repairs had 14 fast targets and four at 2 Mbit/s. Two segments of 64 MiB
then fell to a health of 33, stayed there for 55 s although they had fast targets, and were lost with five more holders.

**Cause.** A regression of stragglers-2, after which only the memory budget bounded the jobs that wait for slow targets. They freed it at those targets' rate.
Before that fix the memory filled more slowly: failures 80 s later blocked both segments too.

**Fix.** While those jobs hold over half of the budget and an urgent job waits for memory, those whose segments are healthier than the waiting one cancel their
writes and release their segments. The original scenario then repaired both segments within 5 s, in two runs, as did one run with the later failures.

**Failed attempt.** Keeping whole jobs in the backlog once half of the budget is reserved left both segments at 33 for over 45 s. A backlog also admits jobs
after each second without a new transfer, so the memory still filled.

**Tests.** `TestStragglersOfHealthierSegmentsDoNotBlockUrgentRepair` and `TestStragglersOfSegmentsWithASecondJobDoNotBlockUrgentRepair` fail without the fix.
`TestPreemptionNeedsHalfOfTheMemoryBudgetAndAnUrgentWaiterOfLowerHealth` covers the bounds.

**Cost.** A preempted segment is read again, and gets the pieces of its slow targets later. The scenario read 4.2 GB for 3.1 GB of segments.

**Limit.** The fix did not cover duplicates-3 and preemptions-1, and caused preemptions-2.

**Replaced.** [Separate delivery](../repair-delivery.md) has removed this mechanism and its unit tests. The scenarios remain in `internal/coordinator/repair`.

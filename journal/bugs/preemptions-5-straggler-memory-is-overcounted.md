# preemptions-5: freed memory still counted toward the threshold for preemption

**Found by** a model that read the fix of duplicates-3. It was shown in a unit test only.

**Cause.** The memory of a job without a receipt after 4 s was added to `stragglerMemory`, but its freed pieces were subtracted only if the job was also straggling.
The excess accumulated until the worker restarted. Repairs could then be preempted, and read again, while they held less than half of the budget.

**Fix.** Both use `isPreemptible`. There was no failed attempt, and there is no cost.

**Test.** `TestStragglerMemoryOmitsTheEndedWritesOfAJobThatHadNoReceipt` fails without the fix.

**Replaced.** [Separate delivery](../repair-delivery.md) has removed this mechanism and its unit tests. The scenarios remain in `internal/coordinator/repair`.

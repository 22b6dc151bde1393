# preemptions-4: stragglers below a health of 35 can fill the worker's memory and delay more urgent repair

**Found by** a model, while it fixed duplicates-3. In a test, segments with pending writes to frozen targets filled the memory at a health of 40, and then fell
to 34. A segment at 30 with fast targets gained no piece in 30 s. On real processes with `memory_budget` at 256 MiB, a segment at 31 waited 14 s
for the reserve, part of which the stragglers of two others held.

**Cause.** Such jobs are never preempted (preemptions-2). They hold the reserve if they started at a health of at least 35, or below that of the other jobs.
The lowest health gets the first memory that slow targets free.

**Failed attempt.** Preempting down to a health of 30, if all holders serve a probe, gave the waiting segment a piece in 5 of 5 runs of that test. Six more holder
failures before the preempted segments had been read again lost 1 to 14 segments. Without the change they lost none.

**Options.** The memory must come from one of four sources, and none has a small, safe change:

| Source | Obstacle |
|---|---|
| Dropping pending pieces | It moves the loss to their segments, as above and in preemptions-2. |
| A reserve | The job that takes it can stall too, so each health from 29 to 34 needs up to 116 MiB of its own. The smallest budget is 256 MiB. Keeping one reserve at every health blocked other repairs (duplicates-3). |
| Exceeding the budget | That job can stall too. It breaks the documented memory bound, and an out-of-memory kill drops every pending piece. Not tried. |
| Moving pending pieces to disk | It would lose nothing, but puts would have to read from files, and the worker would need disk space for them. |

**Fix.** The last option: [a job ends with its rebuild, and pending pieces move to a spool](../repair-delivery.md).

**Tests.** `TestStragglersThatFallBelowTheCommitHealthDoNotBlockUrgentRepair` fails without the fix.
`TestMemoryPressureKeepsTheWritesOfRecoverableSegmentsBelowTheCommitHealth` fails with the attempt.

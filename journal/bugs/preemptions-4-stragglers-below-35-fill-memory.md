# preemptions-4: stragglers below a health of 35 can fill the worker's memory and delay more urgent repair

**Found by** a model, while it fixed duplicates-3. In a test, segments with pending writes to frozen targets filled the memory at a health of 40, and then fell
to 34. A segment at 30 with fast targets gained no piece in 30 s. On real processes with `memory_budget` at 256 MiB, a segment at 31 waited 14 s
for the reserve, part of which the stragglers of two others held.

**Cause.** Such jobs are never preempted (preemptions-2). They hold the reserve if they started at a health of at least 35, or below that of the other jobs.
The lowest health gets the first memory that slow targets free.

**Open.** Dropping their pieces lost objects (preemptions-2). Keeping the reserve at every health blocked other repairs (duplicates-3). Moving
pending pieces to disk was not tried.

**Test.** `TestStragglersThatFallBelowThePreemptibleHealthDoNotBlockUrgentRepair` is expected to fail.

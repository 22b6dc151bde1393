# duplicates-3: repairs with only slow targets fill the worker's memory and delay urgent repair

**Found by** a model, while it fixed duplicates-2. In a test, 18 repairs had only frozen targets. A larger segment of lower health with fast targets then gained no
piece in 30 s.

On real processes with `memory_budget` at 256 MiB, 90 segments at a health of 35 or 34 had only eight targets at 2 Mbit/s. Three others fell to 31, stayed there
for 28 s, and were lost with three more holders.

**Cause.** A backlog admits jobs after each second without a new transfer, up to the memory budget. A job that had stored no piece was not preempted.
A worker without a fast write also assumes a slow uplink, whose few permits went to urgent writes in their order of arrival.

**Fix.** A job can be preempted while it has no receipt after 4 s of writing. Its health has not risen, so only a segment that preceded it anyway can do that.
Jobs below a health of 35 cannot be preempted, so they leave the reserve to a lower health. Writes of the lowest health have their own queue for permits.
Neither scenario then lost an object.

**Failed attempt.** Keeping the reserve from equally urgent work at every health blocked the jobs that follow released ones, in
`TestStragglersOfSegmentsWithASecondJobDoNotBlockUrgentRepair`.

**Tests.** `TestRepairsWithOnlySlowTargetsDoNotBlockUrgentRepair`, `TestStragglersThatStartBelowTheCommitHealthDoNotBlockUrgentRepair` and
`TestWritesToSlowTargetsDoNotKeepTheWorkersUplinkFromALowerHealth` fail without the fix. `TestRepairsAreNotRepeatedIfEveryTargetIsSlow` bounds the reads.

**Cost.** A preempted segment is read again. Repairs of one health below 35 use at most 89% of the default budget, and 75% of the smallest.

**Limit.** preemptions-4.

**Replaced.** [Separate delivery](../repair-delivery.md) has removed this mechanism and its unit tests. The scenarios remain in `internal/coordinator/repair`.

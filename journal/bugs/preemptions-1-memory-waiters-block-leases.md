# preemptions-1: repairs that wait for memory keep more urgent segments from being leased

**Found by** a model that tested the product. With `memory_budget` at 256 MiB, stragglers at a health of 39 filled the memory, and eight
more segments at 39 waited for it. Three with fast targets fell to 31, gained no piece in 36 s, and were lost with three more holders.
With the default budget, the delay was 8 to 15 s.

**Cause.** Every lease loop blocked on a job that could not preempt the stragglers, and memory was granted in the order of the requests. A full backlog
also stopped all leases, whatever the health.

**Fix.** Memory is granted by lowest health. The urgent loop never waits for it, and leases only segments below the health of every waiter. With a full
backlog, it leases those that would be among its three lowest job groups. The worker lowers `max_rank` of the planned assignments, so no message changes.
The three segments then reached 39 within 4 s.

**Tests.** `TestMemoryWaitersOfHigherHealthDoNotBlockUrgentRepair` and `TestFullBacklogOfHigherHealthDoesNotBlockUrgentRepair` fail without the fix.

**Cost.** A full worker makes up to two plans a second that lease nothing. Each hides one batch from other workers until its shards report again.
Work that is not urgent gets no memory while urgent work waits for it.

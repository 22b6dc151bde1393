# preemptions-1: repairs that wait for memory keep more urgent segments from being leased

**Found by** a model that tested the product. With `memory_budget` at 256 MiB, stragglers at a health of 39 filled the memory, and eight
more segments at 39 waited for it. Three with fast targets fell to 31, gained no piece in 36 s, and were lost with three more holders.
With the default budget, the delay was 8 to 15 s.

**Cause.** By the code, every lease loop blocks on a job that cannot preempt the stragglers.

**Open.** No fix was tried. A waiting job could return its lease.

**Test.** `TestMemoryWaitersOfHigherHealthDoNotBlockUrgentRepair` is expected to fail.

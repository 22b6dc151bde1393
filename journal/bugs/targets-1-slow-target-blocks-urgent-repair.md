# targets-1: a repair that waited for one slow target blocked the urgent repair of its segment

**Found by** a model that tested the product. The last piece of each repair had one possible target, with a downlink of 2 Mbit/s. Four small regions
then failed, and the segments stayed at a health of 37 to 39 although fast targets were free. Ten more failures lost 67 of 250 objects.

**Cause.** A job kept its lease and its part of the worker's backlog until its last write ended. A shard revokes only moves and salvage attempts, and
a takeover needs a second, much faster worker.

**Fix.** After 4 s of writing, a worker assesses the segment every second, with the pieces that the job has stored. The job commits its final result
and leaves the backlog in two cases.

| Case | Pending writes |
|---|---|
| The segment has lost health or gained targets, and a new repair would store at least twice the pending pieces | Continue |
| The segment has a health of at least 60, meets both thresholds and needs no work, and only stragglers without another target remain | Are canceled |

No message or replicated command changes. The original scenario then lost no object, in one run with two workers and one with one. No segment was
below the threshold 6 s after the first was urgent.

**Not built.** Revoking each repair whose rank falls would repeat the jobs of a worker on a slow link after every node failure. Ending each job with
only stragglers would read 29 pieces again for a segment that needs the slow target.

**Tests.** `TestSlowTargetDoesNotDelayRepairAfterFurtherFailures` and `TestRepairedSegmentDoesNotWaitForAStraggler` fail without the fix.
`TestPlanIsObsoleteOnlyIfAChangeLetsANewJobRestoreMuchMore` covers the bounds.

**Cost.** A repair can end with fewer pieces, but at least 60, and a slow node receives fewer. A released job's pending pieces may be written twice.

**Limits.** The worker sees changes of nodes, but not slots that an audit marks lost during the job. That case was not measured.
stragglers-1 to stragglers-3 correct and extend this fix.

**Replaced.** [Separate delivery](../repair-delivery.md) has removed this mechanism and its unit tests. The scenarios remain in `internal/coordinator/repair`.

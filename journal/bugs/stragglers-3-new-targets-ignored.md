# stragglers-3: an urgent repair with many slow targets ignored fast targets that returned

**Found by** a model that tested the product. 24 segments had a health of 34 and 16 targets at 2 Mbit/s. 40 s after 40 fast nodes had returned, 14 segments
were still at 34. Six failures and a restart of the worker lost them.

**Cause.** A new job could write only 26 slots, less than the twice 16 that release a segment. No write counted as a straggler, because the session had
no served write to compare with.

**Fix.** After 4 s of writing, a job whose segment is urgent duplicates one pending write for each target gained since its plan. It reads nothing again.
The original scenario then lost no object, in two runs.

**Not built.** A lower bound for the release would read 29 pieces again whenever a few nodes return.

**Tests.** `TestUrgentRepairWithManySlowTargetsUsesNewTargets` fails without the fix. `TestEachGainedTargetOfAnUrgentSegmentCausesOneDuplicateWrite` covers
the bounds.

**Cost.** At most one more write for each gained target. Room that a failed holder leaves under the region cap also counts as a gain.

**Limits.** A job that started with 80 or more possible targets gains none. A duplicate waits for the worker's uplink like any write: in a test with 23
frozen targets and no stall timeout, those held every permit, and no duplicate was stored within a minute.

**Replaced.** [Separate delivery](../repair-delivery.md) has removed this mechanism and its unit tests. The scenarios remain in `internal/coordinator/repair`.

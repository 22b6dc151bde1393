# orderings-1: small repairs that waited for one slow target exceeded the worker's memory budget

**Found by** a model that tested the fix of backlog-2. 60,000 objects of 5 kB at a health of 37 had 20 targets, one of them at 512 kbit/s. With `memory_budget` at
256 MiB, which allows about 556 MiB, the worker reached 1,260 MiB.

**Cause.** Since that fix, a lower health is leased beyond the backlog's limit of 8,192 jobs, so only the memory budget bounds their number. A job with one pending
piece reserved about 1 kB, but kept the writes and paths of all its pieces. The process grew by about 17 kB for each.

**Fix.** A repair of an injured segment reserves the overhead of all its pieces, and of at least 29, until its last write ends. Such jobs now fill the budget, and a lower
health preempts them. In one run of the finder's script with 40,000 objects, the worker stayed at 552 MiB, and counted 34,816 repairs in 40 s. There was no failed attempt.

**Cost.** A small repair keeps at least 21 kB of its reservation while it writes. A preempted one drops its pieces for slow targets.

**Limit.** A finished job is not counted, although its structures remain until its batch ends.

**Test.** `TestSmallRepairKeepsTheOverheadOfAllPiecesUntilItsLastWrite` fails without the fix.

**Replaced.** [Separate delivery](../repair-delivery.md) has removed this mechanism and its unit tests. The scenarios remain in `internal/coordinator/repair`.

# stragglers-2: under a bandwidth limit, one slow target delayed the urgent repair of other segments

**Found by** a model that tested the product. 250 segments had a health of 34, nine fast targets and one at 2 Mbit/s, under a limit of 50 MB/s. Six holders
failed about a minute after repair started, and 75 to 92 objects were lost.

**Cause.** A job with one pending straggler kept all its 39 transfers in the worker's backlog, so segments were leased at the slow target's rate.

**Fix.** Once the repair of an injured segment has stored a piece and has only stragglers without another target, only those count toward the backlog's
bytes. The original scenario then lost no object, in two runs.

**Test.** `TestBacklogOmitsTheEndedTransfersOfAJobWithOnlyStragglers` fails without the fix.

**Cost.** More pieces wait for a slow target in the worker's memory.

**Limit.** Those jobs still count toward the 8,192 jobs of a backlog. A repair that reaches them was not measured. duplicates-1 and
duplicates-2 extend and correct this fix.

**Replaced.** [Separate delivery](../repair-delivery.md) has removed this mechanism and its unit tests. The scenarios remain in `internal/coordinator/repair`.

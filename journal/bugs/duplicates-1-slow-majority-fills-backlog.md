# duplicates-1: a majority of slow targets delayed the urgent repair of other segments

**Found by** a model that tested the product. 200 segments had a health of 34, seven fast targets and eight at 2 Mbit/s, under a limit of 50 MB/s. Six holders
failed 41 s after repair started, and 75 objects were lost.

**Cause.** The fix of stragglers-2 relied on the session's reports of stragglers, and a session makes none while most of its writes are pending.

**Fix.** A job's ended transfers also leave the backlog once it has been writing for 4 s plus four times the mean delay of its receipts. The original
scenario then lost no object, in two runs.

**Not built.** Earlier reports by the session would also change uploads and duplicate writes.

**Test.** `TestBacklogOmitsTheEndedTransfersOfAJobWithOverdueWrites` fails without the fix.

**Cost.** More pieces wait for slow targets in the worker's memory. Their jobs can be preempted (duplicates-2).

**Replaced.** [Separate delivery](../repair-delivery.md) has removed this mechanism and its unit tests. The scenarios remain in `internal/coordinator/repair`.

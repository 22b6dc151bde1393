# known-44: repair can waste much of its cap

**How it showed.** The journal records these cases, in [fault testing](../fault-testing.md), [repair progress](../repair-progress.md) and
[repair speed](../repair-speed.md):

- One fault run had a useful fraction of 0.62, which is unexplained. The check fails at 0.5.
- Another run read 38 MB and wrote nothing.
- A worker that needs over 0.4 s to find a new shard leader causes duplicate jobs.
- One early run counted 14,107 repairs for 9,912 segments, which is unexplained.

**Fix of the third case.** If a lease is restored in the first 3 s of a new leader, it takes its segments back, and the duplicate job stops reading at its next
renewal. That does not count against the duplicate's worker. `TestLateRestorationEndsTheDuplicateJobOnlyJustAfterAFailover` fails without the fix. After 3 s the
lease would have expired under the old leader too.

**The other cases** break no promise, because every transfer needs a byte lease (`bandwidth.Pacer`), and none affects data.

- The 38 MB were read while 80 nodes went offline. A job selects its targets before it reads (`jobGroup.placeJobs`), so only an undetected failure can waste
  the reads, and `Queue.Defer` doubles the delay after each such attempt.
- The counter counts jobs that replace a piece, so a segment that needs two jobs counts twice.
- The 0.62 was not reproduced. Four runs of `faults --links slow` had useful fractions of 0.90 to 0.97.

**Cost.** None.

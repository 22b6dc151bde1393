# known-44: repair can waste much of its cap

**How it showed.** The journal records these cases, in [fault testing](../fault-testing.md), [repair progress](../repair-progress.md) and
[repair speed](../repair-speed.md):

- One fault run had a useful fraction of 0.62, which is unexplained. The check fails at 0.5.
- Another run read 38 MB and wrote nothing.
- A worker that needs over 0.4 s to find a new shard leader causes duplicate jobs.
- One early run counted 14,107 repairs for 9,912 segments, which is unexplained.

**Open, and not reproduced.** 219fb33 and c81b946 narrowed it. Four runs of `faults --links slow` had useful fractions of 0.90 to 0.97.

**Test.** None.

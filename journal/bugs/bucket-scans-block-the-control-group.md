# The control leader scanned all buckets three times a second

**Found by** a model that read each command and timer for ten times the usual sizes. With 600,000 buckets, the searches for unfinished deletions, configurations and locks
took 127 to 165 ms of each second in a benchmark. Each held the table's lock, for which apply waits, and every request behind it. Every coordinator made a fourth, for lifecycle rules.

**Fix.** The table keeps the buckets of each search in a separate map. No result changes.

**Test.** `TestSearchForPendingWorkVisitsNoSettledBucket`.

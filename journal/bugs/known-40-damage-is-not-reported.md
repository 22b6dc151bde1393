# known-40: a damaged header in the newest log is never reported

The manual stated it, and a model reproduced it on separate processes: 3 missing pieces stayed healthy after a whole scrub pass.

**Cause.** A log without an index file had no other source for a record's piece ID.

**Fix.** After each sync, the IDs are appended to an unsynced ID file, which the index file later replaces. Recovery reports each
listed piece that the scan does not find. A power loss can drop the last IDs, and older programs wrote none. The
[comparison with the records](known-42-recent-copy-is-accepted.md) finds those pieces.

The limits on reports stay: 1% a day, and none during a pending challenge or with a score. Without them a node could report what
it dropped once it is challenged. Audits of damage beyond them still count.

**Test.** `TestDestroyedHeaderInActiveLogIsReportedAfterRestart`.

**Cost.** One more `pwrite` of 17 bytes a piece for each commit, without a sync; not measured.

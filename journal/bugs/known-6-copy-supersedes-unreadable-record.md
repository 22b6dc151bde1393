# known-6: compaction replaces a temporarily unreadable record by an older one

The journal recorded it from reading the code, and a model reproduced it in a test. A piece was stored twice, and the page of its
second header was unreadable during one start. After the page recovered, the piece had its earlier commit deadline, or its damaged
first body. It was not reproduced on separate processes.

**Cause.** Compaction copied the older record into a later log, and the last record of a piece is the valid one.

**Fix.** A log with an unreadable page gets no index file, so the first start that can read the page scans it. If a scanned record
is superseded by one with an earlier deadline, or by a damaged one with the same deadline, recovery puts it again. If that fails,
the log is retained for the next start.

**Rejected by argument.** Suspending the compaction of earlier logs lets one permanent bad sector fill the node. Preferring the
later deadline without a rewrite lets the purge of that record hide a later put.

**Test.** `TestCopyOfOlderRecordDoesNotReplaceTemporarilyUnreadableOne`.

**Cost.** A start reads the current record of each piece that also has one in an earlier log without an index file.

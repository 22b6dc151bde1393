# node-1: a node runs from an incomplete copy, and the original becomes outdated

A model that tested the product found it. A copy with 3 of 12 logs started without a warning, stored a piece, and was
disqualified.

**Cause.** Nothing recorded which logs exist. A log counted as missing only if its index file was present.

**Fix.** The manifest has an inventory: the log numbers, and the size of the last log. It shares one file with the counter, so a
copy with the current counter also states what belongs to it. It is saved with each counter, after each compaction pass and at a
stop. `run` refuses a store that lacks a log together with its index file, or the end of its last log. Logs that are missing or
truncated but have index files are reported at the start if they are one log or 1% of the logs, and refused otherwise. `adopt`
accepts any loss.

A full disk cannot take a new manifest before a log is freed. So compaction renames the log's index file to a tombstone, which
stays until the next manifest is durable. It also removes the index file before it truncates a log, so that its own truncation
does not look like a loss.

**Failed attempt.** Renaming the log itself to the tombstone failed the crash test, whose file system can lose both names of an
unsynced rename. A count of logs was rejected by argument: compacted logs that a repeated copy keeps would hide missing ones.

**Tests.** `TestIncompleteCopyIsRefusedUntilItsLossIsAccepted`, `TestCompactedLogsDoNotSubstituteForMissingOnes`,
`TestNoCrashMakesTheInventoryFalse`, `TestLostFilesAreShownAndCanBeAdopted`. The `wipe` and `roll-back` faults remove the
inventory, as a cheater would.

**Cost.** One manifest write for each new log or compaction pass, and one more directory sync for each removed log. A node that
has really lost such files stays stopped until its owner runs `adopt`. The format stays 1.

**Revised** by [restore-2](restore-2-node-refuses-store-after-rollback.md), [restore-3](restore-3-truncated-copy-runs.md), which
has the current format and limits, and [restore-4](restore-4-zeroed-sector-blocks-node-start.md).

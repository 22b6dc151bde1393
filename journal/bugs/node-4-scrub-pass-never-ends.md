# node-4: a scrub pass never ends under steady writes

A model that tested the product found it. No node finished a pass while its objects were overwritten.

**Cause.** A pass ended only in the newest log, so each append extended it.

**Fix.** A pass ends with the log that was active at its start. Compaction verifies the records that it moves beyond that end.
Unreported pieces are saved with the position, so a restart keeps deferred reports.

**Tests.** `TestScrubPassEndsUnderFasterWrites`, `TestCompactionReportsDamageThatItMovesOutOfAScrubPass`,
`TestDeferredReportSurvivesRestart`.

**Cost.** One checksum for each copied record, and two fields in `scrub.json`.

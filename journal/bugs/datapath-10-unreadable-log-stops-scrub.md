# datapath-10: one log that the node may not open stops the scrub

A model that tested the product found it. The scrub repeated `permission denied` each minute, and `status` showed no problem.

**Cause.** Every error outside the list of read faults was retried without a limit.

**Fix.** Only a shortage of descriptors or memory is retried. After any other error the scrub shows a problem, queues the piece
and continues. The piece is read once more before its report. Compaction still discards no record for such an error.

**Test.** `TestScrubContinuesAfterPersistentErrorAndRetriesTransientOne`.

**Cost.** Pieces behind wrong permissions are rebuilt elsewhere, within the daily allowance.

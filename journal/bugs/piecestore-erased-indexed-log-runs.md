# A node starts although parts of its older logs are erased

A model found it as a sibling of [piecestore-6](piecestore-6-unreadable-store-runs-empty.md). An interrupted copy left logs with their sizes and without their content. The node
ran from it, which made the complete original outdated, and was suspended.

**Cause.** A start trusts the index file of a sealed log, and read nothing of that log.

**Fix.** It reads the headers of about 256 pieces. If one is invalid, it reads about 4,096, reports the erased ones, and refuses the store above 1%. The sample depends only on the
records' locations, so a restart reaches the same result.

A review found that a hung sector under a sampled header would then block every start. So a start abandons the sample after 20 s without progress
(`TestHungSectorOfASampledRecordDoesNotPreventTheStart`).

**Rejected.** Counting every erased piece would take days on a full hard disk. Recording an accepted estimate would refuse the adopted store again whenever the next estimate
is higher, so `adopt` exempts the existing logs instead.

**Test.** `TestStoreWithErasedRecordsInIndexedLogsIsRefusedUntilAccepted`.

On separate processes, a node with a third of each indexed log erased refused to start, and ran after `adopt`. Without the fix it ran, and was suspended.

**Cost.** A pass over the index and 256 reads at each start, 32 at a time. By calculation that is about 3 s on a hard disk; it was not measured.

**Limit.** A loss below 1%, or one that spares the headers, is left to the scrub and to audits, as bit rot is.

## `adopt` compared only totals

Deleted pieces that the copy still had concealed the missing ones. Without `--yes`, it now runs the comparison of a starting node for some shards.
The test is `TestAdoptionFindsAMissingPieceAlthoughTheTotalsAreEqual`.

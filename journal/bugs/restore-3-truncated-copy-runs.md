# restore-3: a node runs from a copy with truncated logs

A model that tested the fix of node-1 found it. A copy started with 10 of 137 pieces, was disqualified, and made the original
outdated.

**Cause.** The inventory had the size of the last log only. And one incomplete log was always accepted, even one of three.

**Fix.** `store.inventory`, a name that earlier releases ignore, has the size of every sealed log. The manifest keeps three numbers:
the last log, its size, and the total size. If the inventory file is missing, damaged or older than the manifest, the total decides,
so a complete store still starts. A loss is accepted only if index or ID files name the pieces, and those are one piece or at most
1% of the store. Compaction creates the tombstone before it truncates a log on a full disk.

**Tests.** Four more cases of `TestIncompleteCopyIsRefusedUntilItsLossIsAccepted`, `TestOneTruncatedLogIsReportedAtOpen`,
`TestDamagedInventoryFileIsRebuilt`, `TestCrashAfterTruncationOnFullDiskIsNoLoss`.

**Cost.** One more file replacement, of 8 bytes a log, for each new log or compaction pass. A node with fewer than about 100 logs
that really loses one stays stopped until its owner runs `adopt`. A start does not read indexed logs, so only the scrub finds one
that has its full length and wrong content.

# scale-1: reconcile did not end at the size of the brief

**Found by** a model testing the product.

**Effect.** With 84 descriptors for 84 nodes it failed with "too many open files". With 20,020 nodes it printed nothing for 9 minutes.

**Cause.** It read a share of every piece, which for 90 million segments is 7.2 billion seeks and 32 TB, or three days at 1 Gbit/s. Each page of 2,048 segments called
all nodes and waited for the slowest. A node that returned after `--mark-unread` made it read all 80 pieces of each of its segments. An interrupted run started again.

**Fix.**

- Nodes list their pieces, at 26 bytes each, and only a piece that its holder does not list is read. That is 190 GB. Adoption reads only the offers and the slots that they contest.
- A batch has 524,288 segments of any shards. Each node needs one connection for it, and at most a third of the pool is in use.
- `reconcile` and `verify` save their position in the admin's bundle. A node counts as reconciled only if every part of the run has covered it.
- `verify` merges short pages, so a sample or a small shard does not cost a connection for each piece.

**Measured,** once each, with 4 cores of a host whose load was 50 to 90. `BenchmarkFindDefectsInOneBatch` has 20,000 nodes with TLS in the same process, round trips of 100 ms, and 2% of the nodes silent.

| Connections (descriptors) | One batch of the second step | 172 batches, by calculation |
|---|---|---|
| 768 (1,024) | 58 s | 2.8 hours |
| 15,000 (20,000) | 36 s | 1.7 hours |

The first step lists only recent pieces, so it takes at most as long. Each step also scans 44,000 pages of records, which at 70 ms each is 50 minutes. So a run takes about 5 to 7 hours by calculation. No run of that size was made,
and marking the pieces of silent nodes was not timed. On separate processes, the finder's script opened 249 connections instead of 21,835.
With 40,000 segments of 1 kB pieces on 84 node processes, a run took 3.2 s and 2.9 CPU-seconds instead of 16 s and 14.4. With 60 and 20 descriptors it took 4.0 and 9.3 s.

**Cost.** A piece with a damaged first share is left to the scrub and the audits, as any other damage was. A listing takes pieces out of the trash, as the first filter after a restore does anyway.
A full `verify` still transfers every piece, which is 8 PB.

**Tests.** `TestOnlyThePiecesThatANodeDoesNotListAreRead`, `TestOfferOfALostSlotNeedsNoOtherPiece`, `TestInterruptedReconciliationResumes`,
`TestResumedRunListsOnlyTheNodesThatBothPartsCovered`, `TestInterruptedVerificationResumesWithTheSameReport` and `TestNodesMayOutnumberTheConnections`.

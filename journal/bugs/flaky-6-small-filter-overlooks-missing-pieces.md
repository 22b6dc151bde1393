# flaky-6: a comparison of few pieces overlooked up to 28 times as many missing ones as stated

**Found by** a model that read `TestRecentCopyReportsItsMissingPieceAfterUnreportedStop`, which needs one comparison with a random seed to find a piece.

**How it showed.** Filters of 1, 5 and 30 pieces contained 522, 2,831 and 528 of a million missing pieces, where
[known-42](known-42-recent-copy-is-accepted.md) states 100. By calculation the test failed once in 1,900 runs. It was not seen to fail.

**Cause.** In a Bloom filter of a few bytes, double hashing often gives a piece only a few distinct bits.

**Fix.** A node sizes each filter for 128 more pieces than it has. The counts are then 0, 4 and 7.

**Test.** `TestComparisonOfFewPiecesKeepsItsFalsePositiveRate`.

**Cost.** About 300 bytes in each request of a comparison. The format is unchanged.

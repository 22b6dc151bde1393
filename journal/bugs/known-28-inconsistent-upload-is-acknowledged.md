# known-28: an uploader with faulty memory got an acknowledgement for a segment that repair cannot rebuild

**Found by** a model that reviewed the design.

**Cause.** Nodes verify a piece against the root that its uploader computed. A bit that flips between encoding and hashing is in that root.

**Fix.** After hashing a stripe, the encoder XORs each share down to 64 bytes, and checks that the result is a codeword. If not, the upload fails before
any piece is sent. A later flip fails at the node.

The same fault in a worker had a worse effect: one inconsistent result flagged a sound segment, which ended its repair permanently. The flag needs
that result from two attempts.

**Not covered.** A flip before the encoding gives a codeword of wrong bytes. A program that does not use this encoder can store inconsistent pieces of
its own objects; finding that before the acknowledgement would mean reading every piece again. It would not help either: the same program can store a
consistent codeword of bytes that do not decrypt, or of the wrong plaintext. The last equals a correct upload of other content in every message.

**A worker with a persistent fault** still flagged sound segments, and nothing cleared the flag. A flagged segment that needs a rebuild is now a salvage attempt, so it
gets at most a twentieth of the bandwidth while other work waits, after the unrecoverable segments of its shard. Its delay doubles from 32 s to 6 hours, and a further loss
ends it. From feature version 4, a committed repair clears the flag. Requiring two distinct workers was rejected, because a faulty release affects all. The delay is not
replicated, so it restarts after a failover. `TestInconsistentResultsBackOffUntilARebuildClearsTheFlag` and `TestSegmentWithAStoredInconsistentFlagIsRepaired` fail without it.

**Tests.** `TestBitFlipDuringEncodingFailsTheUpload` and `TestOneInconsistentResultDoesNotEndTheRepairOfASegment` failed without the fix. Since the salvage,
the second passes without it, and `TestInconsistentResultsBackOffUntilARebuildClearsTheFlag` fails instead. The programs have
no fault injection, so neither was run on separate processes.

**Cost.** `BenchmarkSegment/encode` on one core of an overloaded machine, alternately:

| Size | Before | After |
|---|---|---|
| 29 KiB | 174, 128, 117 µs | 175, 169, 237 µs |
| 64 MiB | 282, 289, 254 ms | 350, 281, 283 ms |

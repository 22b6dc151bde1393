# known-28: an uploader with faulty memory got an acknowledgement for a segment that repair cannot rebuild

**Found by** a model that reviewed the design.

**Cause.** Nodes verify a piece against the root that its uploader computed. A bit that flips between encoding and hashing is in that root.

**Fix.** After hashing a stripe, the encoder XORs each share down to 64 bytes, and checks that the result is a codeword. If not, the upload fails before
any piece is sent. A later flip fails at the node.

The same fault in a worker had a worse effect: one inconsistent result flagged a sound segment, which ended its repair permanently. The flag needs
that result from two attempts.

**Not covered.** A flip before the encoding gives a codeword of wrong bytes. A program that does not use this encoder can store inconsistent pieces of
its own objects; finding that before the acknowledgement would mean reading every piece again. A worker that miscomputes a segment twice still flags it.

**Tests.** `TestBitFlipDuringEncodingFailsTheUpload` and `TestOneInconsistentResultDoesNotEndTheRepairOfASegment` fail without the fix. The programs have
no fault injection, so neither was run on separate processes.

**Cost.** `BenchmarkSegment/encode` on one core of an overloaded machine, alternately:

| Size | Before | After |
|---|---|---|
| 29 KiB | 174, 128, 117 µs | 175, 169, 237 µs |
| 64 MiB | 282, 289, 254 ms | 350, 281, 283 ms |

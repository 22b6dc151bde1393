# scale-12: segments whose spooled pieces cannot be read stay urgent

**Found by** a model that tested the product. While reads from the only worker's spool hung, five of six segments stayed urgent.

**Cause.** A read that times out counts as a canceled write, so no limit drops the piece, and the worker renews its lease.

**Fix.** Once no read has finished for 10 s, a write whose read times out drops the spooled pieces of its segment, which is then read again. Nothing more is
spooled meanwhile. The pieces of an unrecoverable segment stay, since the disk may return. Dropping the whole spool at once was rejected, because a
hard disk can pause for that long.

**Tests.** `TestUrgentRepairContinuesWhileTheSpoolHangs` fails without the fix. `TestHungSpoolReadsDropNoPieceOfAnUnrecoverableSegment` covers the exception.

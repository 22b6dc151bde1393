# gates-3: a spool with slow reads stopped urgent repair

**Found by** a model that tested the fix of [scale-12](scale-12-unreadable-spool-stalls-its-segments.md). With 60 ms for each read of 128 KiB, 21 of 24 segments stayed urgent.
v0.4.0 has it too.

**Cause.** One timeout of 5 s covered the wait for a reader and the read. In a long queue each read began just before it, and was discarded. Those reads counted as progress,
so the spool did not count as hung either.

**Fix.** A call that has a reader waits 10 s for each piece, from its own start. If that passes, the spooled pieces of its segments are dropped and rebuilt.

Writes of 4.5 s for each piece likewise kept jobs waiting for memory, without an alert. A write that falls 5 s behind 2 MiB/s now counts as hung.

**Test.** The cases "slow reads" and "slow writes" of `TestUrgentRepairContinuesWhileTheSpoolHangs` fail without the fix.

**The order of the reads.** That case then failed in 6 of 320 runs. The queue ordered pieces by health alone, so the lowest segment filled the wait for the readers with all of its pieces, and rose
to 53 while others stayed at 40. Reads from the spool now count toward a large segment's position. The last segment stopped being urgent after 38 to 60 s in 120 runs before, and after 32 to 38 s in 400 runs now.

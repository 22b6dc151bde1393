# s3-11: one slow upload took all upload memory

A model that tested the product found it. At 512 MiB and without a temporary directory, another account's PUT got `SlowDown`.

**Cause.** The plaintext budget equaled one segment.

**Failed attempt.** A budget of four thirds of a segment still delayed another account's segments of over 21 MiB.

**Fix.** The budget holds at least two segments, and one account leaves a whole segment of it to the others. Smaller segments would
break the guarantee that memory pressure does not cut an object into more of them.

**Test.** `TestSlowUploadWithoutATemporaryDirectoryDelaysNoOtherAccount`, `TestOneSegmentLeavesPlaintextMemoryToOtherAccounts`.

**Cost.** At 512 MiB, large downloads have 32 instead of 80 MiB, and pieces 184 instead of 192 MiB. At 1 GiB, one account stages 64
instead of 96 MiB in memory, and the rest in temporary files. From 2 GiB nothing changes. The effect on throughput was not measured.

# s3-11: one slow upload took all upload memory

A model that tested the product found it. At 512 MiB and without a temporary directory, another account's PUT got `SlowDown`.

**Cause.** The plaintext budget equaled one segment.

**Fix.** It is at least four thirds of a segment.

**Open.** While the directory is unusable, another account's segment that exceeds the remaining memory still waits. Smaller segments
would break the guarantee that memory pressure does not cut an object into more of them. I rejected failing a slow upload when
another account waits: under load the uploads would keep failing each other.

**Test.** `TestOneSegmentLeavesPlaintextMemoryToOtherAccounts`. Expected failure:
`TestSlowUploadWithoutATemporaryDirectoryDelaysNoOtherAccount`.

**Cost.** At 512 MiB, downloads have 21 MiB less.

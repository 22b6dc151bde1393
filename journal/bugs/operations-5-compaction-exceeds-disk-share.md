# operations-5: on a slow disk, compaction takes over a fifth of the disk's time

A model that tested the product found it. At 5 MB/s, compaction took 36%.

**Cause.** The pause after a batch of 32 MiB was limited to 10 s.

**Fix.** The limit, which exists for a stalled disk, is 5 minutes. That covers disks down to 1 MB/s.

**Test.** `TestPauseCoversBatchOnSlowDisk`.

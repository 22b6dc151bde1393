# operations-1: after a failed write and a kill, compaction removes the only copies

A model that tested the product found it. A node that was killed between a failed write-back and its truncation lost 82 of 112 pieces at the next remount.

**Cause.** Linux keeps the pages of a failed write as clean, and reports the error once. Recovery's sync succeeded, its scan read the copies from the page cache, and they
superseded their sources.

**Fix.** Recovery evicts a log from the page cache between its sync and its scan, so it indexes only what the disk has. That also covers a repeated put and a failed truncation.

**Test.** `TestFailedWriteBeforeProcessCrashLosesNoPiece` fails each operation in turn. The simulated directory of all crash tests now keeps failed sectors as Linux does.

**Cost.** A restart reads the last log from the disk, as a start after a reboot already did.

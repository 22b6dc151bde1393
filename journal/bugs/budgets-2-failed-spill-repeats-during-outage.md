# budgets-2: a failed spill was repeated and logged throughout an outage

A model that reviewed the fix of [permits-2](permits-2-unavailable-shard-blocks-small-uploads.md) found it.

**Cause.** The router reports an outage several times a second, and each report tried to move the segment to a temporary file.

**Fix.** A segment makes no further attempt for an outage once one has failed.

**Test.** `TestFailedSpillIsNotRepeatedDuringAnOutage`. It was not run on separate processes.

**Cost.** If the disk recovers during the outage, the segment keeps its memory until the shard answers or the call times out.

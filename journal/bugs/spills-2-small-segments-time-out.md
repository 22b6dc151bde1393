# spills-2: one upload of small segments opened thousands of temporary files and timed out

A model that tested the product found it in the fix of [budgets-1](budgets-1-outage-spills-whole-upload.md). A `Put` with segments of
64 KiB failed with 2,300 to 7,200 temporary files, after a pause of two coordinators for 8 s, and at 1.5 Mbit/s also without one.

**Cause.** The bound on unencoded segments was 8,194. At the report of an outage, each returned its uplink and its memory to the next,
so thousands of `BeginSegment` calls shared the link until one timed out.

**Fix.** An upload has at most 32 unencoded segments, and starts none during an outage
([spills-1](spills-1-concurrent-uploads-stall-after-outage.md)).

**Test.** `TestUploadOfSmallSegmentsBoundsItsTicketRequestsDuringAnOutage`. On separate processes, the `Put` was still running without
a temporary file after 45 s with the pause at 10 Mbit/s, and after 150 s at 1.5 Mbit/s.

**Cost.** One upload begins at most 32 segments in a round trip to its shard. The rate at 10 Mbit/s did not change (54 MiB in 45 s).
Fast links were not measured. The bound is for each upload, so the third open case of
[permits-2](permits-2-unavailable-shard-blocks-small-uploads.md) remains.

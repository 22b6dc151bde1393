# budgets-1: a short outage copied gigabytes of an upload to temporary files

A model that tested the product found it in the fix of [permits-2](permits-2-unavailable-shard-blocks-small-uploads.md). While the
coordinators were paused for 10 s, `nimbara cp` of 4 GiB wrote 3,328 MiB of temporary files. A gateway with an uplink of
200 Mbit/s wrote 1.25 GiB, and then read nothing for over 60 s, so boto3's PutObject timed out.

**Cause.** Only the memory budget limited how far an upload read ahead. A segment that waited for its shard moved to a temporary file
and returned its memory, so the upload read the next one. A wait for the rate limit returns memory in the same way.

**Fix.** An upload has at most two more unencoded segments than an eighth of `MemoryLimit` holds. It waits before it starts a segment,
when it holds no memory that its earlier segments need.

**Test.** `TestUploadStopsReadingItsBodyDuringAnOutage`. On separate processes, the temporary files of `nimbara cp` reached 448 MiB.
Those of the gateway reached 192 MiB, and the PutObject succeeded.

**Cost.** None is known: without temporary files, the memory budget stops the upload first.

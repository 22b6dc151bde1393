# payload-4: graceful exits cut a download of a deleted version

**Found by** a model that tested the product. With 35 pieces, seven exits ended a download after 34 of 60 MB. A segment with 80 pieces needs 52 within the retention.

**Cause.** No scan reads the [retained records](../retained-versions.md), so exits neither move their pieces nor wait for them.

**Fix.** Before it marks a node exited, the control leader asks each shard for the exiting holders of retained segments that have fewer than 29 pieces without them. It counts only versions that
were destroyed or [renewed](K13-slow-download-outlasts-its-retention.md) within 3 minutes, since no others have a reader. Waiting for the whole retention would delay such exits by a day
without any download. It needs feature version 5, and a gateway that renews.

**Test.** `TestExitsLeaveADownloadedRetainedSegmentReadable` and `TestNodeExitsOnlyWhenNothingBlocksIt`. The first replaces an expected failure that required the wait in the list of vacated nodes.

**Cost.** One scan of the retained rows for each exit, and one every 10 s while it waits; neither was measured. A download can delay such an exit until the pieces are purged.

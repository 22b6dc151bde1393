# payload-4: graceful exits cut a download of a deleted version

**Found by** a model that tested the product. With 35 pieces, seven exits ended a download after 34 of 60 MB. A segment with 80 pieces needs 52 within the retention.

**Cause.** No scan reads the [retained records](../retained-versions.md), so exits neither move their pieces nor wait for them.

**Open.** No fix was built. A shard could withhold its statement that a node is vacated while a retained segment depends on exiting nodes. That needs a further scan, and
delays such exits by up to a day. `TestExitsLeaveARetainedSegmentReadable` is expected to fail.

# known-23: an override during an upgrade revived a bucket that refused writes

**Found by** a model that tested the documented limits. The override lost a bucket's deletion but not the shards' seals, and 18 of 32 PUT
requests gave 503, because seals are not corrected at feature version 1.

The fix and the tests are those of [known-new1](known-new1-upgrade-override-adopts-nothing.md).

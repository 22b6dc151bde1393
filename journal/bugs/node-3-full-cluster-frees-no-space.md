# node-3: a full cluster frees nothing after a fifth of its data is deleted

A model that tested the product found it. Uploads stayed refused after every fifth object was purged.

**Cause.** A node lowered its compaction threshold from 1/4 to 1/16 only with less than one log free, but uploads stop at the
repair reserve.

**Fix.** The heartbeat reply states the free space at which uploads stop, and the lower threshold applies within one log of it.
Less than 1/16 of garbage in a log still stays and counts as used, because freeing it copies over 15 bytes for each byte.

**Tests.** `TestStoreAtTheUploadReserveReclaimsLittleGarbage`, `TestHeartbeatReplyStatesTheFreeSpaceAtWhichUploadsStop`.

**Cost.** A node at its reserve copies up to 15 bytes instead of 3 for each byte freed. Both the node and the coordinators need
the upgrade.

# permits-2: small uploads that waited for an unavailable shard blocked the others

A model that tested the product found it in the fix of sdk-3. Behind 200 uploads to shards without a quorum, those to healthy
shards took 14.5 to 44.5 s. Without coordinators, 256 uploads failed in groups, the last after 90 s.

**Cause.** A segment held its charge of 640 KiB on the uplink through all retries of `BeginSegment`.

**Fix.** The router reports a call whose attempts have failed repeatedly. The segment then releases the charge, and waits for it
again before it sends pieces. It keeps the size of its pieces, so that its ticket does not expire behind large later uploads.

**Test.** `TestUploadsThatWaitForAShardDelayNoOthers`, `TestSuspendedUploadsResumeWithinTheLimit`. On separate processes the uploads
to healthy shards took at most 0.2 s, and all 256 failed after 15 to 16 s.

**Cost.** After an outage, the waiting uploads request their tickets at once. On a slow link, hundreds of those calls can time out.

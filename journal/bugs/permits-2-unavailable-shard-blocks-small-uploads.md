# permits-2: small uploads that waited for an unavailable shard blocked the others

A model that tested the product found it in the fix of sdk-3. Behind 200 uploads to shards without a quorum, those to healthy
shards took 14.5 to 44.5 s. Without coordinators, 256 uploads failed in groups, the last after 90 s.

**Cause.** A segment held its charge of 640 KiB on the uplink through all retries of `BeginSegment`. Likewise, one shard could
hold all 2,048 permits for single keys, and the rate-limited deletions of one account all permits for listings.

**Failed attempt.** Releasing the charge after repeated failed attempts covered only killed coordinators. A paused or disconnected one
fails no attempt, so healthy uploads still took 12 to 15 s. Large segments also kept their share of the uplink.

**Fix.** The router also reports a call whose coordinator has failed its last poll. The segment then returns its uplink and its memory,
reserves them again after the answer, and replaces a ticket that has aged meanwhile. The permits need no detection: a shard, or one
account's listings or deletions, may not take more than would remain free.

**Test.** `TestUploadsThatWaitForAFailingCoordinatorDelayNoOthers`, `TestStalledShardLeavesPermitsToOtherShards`,
`TestRateLimitedDeletionsLeavePermitsToAnotherAccount`. On separate processes with paused, disconnected or killed coordinators, the
uploads to healthy shards took at most 0.1 s. So did those behind 5,000 stalled `Head` calls, which had all failed.

**Cost.** A silent coordinator is detected after about 2 s. One shard, or one account's listings, gets 1,024 permits instead of 2,048.

**Second fix.** A leader that answers polls but no calls was not reported, because a late answer alone does not distinguish it from a full link. The polls
do: they share the call's connection, so a call that has waited 2 s while they take under 200 ms waits for the coordinator. The route then counts as
stalled until its next answer. Without that memory each wave of uploads waited its own 2 s (`TestUploadsThatWaitForAStalledLeaderDelayNoOthers`).
The permits for listings and bulk deletions, of which a stalled deletion held all its shards', are gone. Its batches already wait for permits that
last at most 1 s (`TestStalledDeletionsLeavePermitsToTheSameAccount`).

**Third fix.** After an outage, the waiting uploads requested their tickets at once, and on a slow link hundreds timed out. A request that times out after others of the
outage have been answered now reserves its uplink again, and is repeated while its shard answers such requests (`TestUploadsResumeOverASlowLinkAfterAnOutage`, against a fake coordinator).
With at most two repetitions, both could queue behind abandoned requests, and that test failed 6 of 60 runs under the race detector. A repetition
that may release the uplink again failed, because the queue looks like a stalled leader. So did canceling the request and waiting with a small call: that
doubles the calls to a paused coordinator. If the shard fails again meanwhile, an upload needs up to two more timeouts to fail.

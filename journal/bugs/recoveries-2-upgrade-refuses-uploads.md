# recoveries-2: during a rolling upgrade from 7556186, upgraded coordinators refused the uploads to their shards

**Found by** a model that tested the product.

**Symptom.** A fleet has regions of 60, 30 and 12 nodes, and one owner has 30 of the first and 10 of the last. With one and two upgraded coordinators,
32 and 60 of 96 PUTs returned 503.

**Cause.** The new leader selected nodes under an owner cap of 40, and the shard enforced the stored cap of 10. It dropped the owner's further pieces, and too few
remained outside the largest region.

**Fix.** `BeginSegment`, `SelectMoreNodes` and the survival check before a commit use the rules of the shard's feature version. Two related mismatches, found by
reading the code, are fixed too:

- Below version 3 a selection waives no cap, because the commit would drop those pieces.
- A shard got the rules of version 3 up to 1 s after that version, or only with the next epoch if the leader's view was stale. `SyncFleet`, which precedes
  each commit, now stores them.

There was no failed attempt.

**Cost.** That of [recoveries-1](recoveries-1-rollback-refuses-uploads.md). Each selector derives a second set of rules, and the first commits of a term wait for
one read. Neither was measured.

**Test.** `TestUploadTargetsFollowTheOwnerCapOfTheShardsFeatureVersion`, `TestSelectionForVersion2WaivesNoCap` and
`TestSyncFleetReplacesTheRulesOfVersion2WithinTheEpoch` each fail without their part of the fix. On separate processes, none of the finder's PUTs failed with it.
The finder's search over 91,383 random fleets reports none whose uploads fail in a mixed cluster; it had reported 40.

**Obsolete.** No group serves a request at version 2 any longer, so those rules and their tests [were deleted](../minimum-version.md).

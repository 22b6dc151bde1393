# rollouts-3: an upgraded worker repeated repairs that the shards of feature version 2 rejected

**Found by** a model that tested the product.

**Symptom.** In the fleet of [recoveries-2](recoveries-2-upgrade-refuses-uploads.md), the worker and two of three coordinators are upgraded from 7556186.
For 30 objects of 100 kB, repair read 18.1 MB and wrote 4.7 MB in 45 s, and committed no piece.

**Cause.** Since the fix of [recoveries-1](recoveries-1-rollback-refuses-uploads.md), the shards keep the old rules (owner cap 10) until the upgrade ends.
The checker and the worker still derived the new ones (owner cap 40).

**Fix.** The checker's and the worker's views select the rules of the control group's feature version (`View.HasVersion2Rules`), which `WatchFleet` now reports.
Both follow an upgrade without a new fleet epoch. Below version 3 they also plan no region move and no vetted piece beyond the caps, which the shards would
reject too. There was no failed attempt.

**Cost.** `WatchFleetResponse` has a new field; no replicated command changes. Repairs that only the new rules allow wait for the last coordinator. A shard and
the control group raise their versions separately, and a worker polls once a second, so a repair at that moment can still be rejected and repeated.

**Test.** `TestAssessorHasTheRulesOfTheFeatureVersion`, `TestViewFollowsTheFeatureVersion`, `TestRegionMovesRequireVersion3` and
`TestRepairAtVersion2WaivesNoCapForVettedPieces` each fail without their part of the fix. On separate processes, the finder's script measured no repair traffic
with it. Within 7 s of the last coordinator's upgrade, the same worker had repaired all 25 segments below health 60. When 24 nodes failed in the mixed cluster,
133 segments were repaired and none stayed queued or deferred.

**Obsolete.** No group serves a request at version 2 any longer, so those rules and their tests [were deleted](../minimum-version.md).

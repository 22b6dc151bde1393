# handbook-1: during an upgrade, the hazard check and `at-risk` used rules that were not in force

**Found by** a model that tested the product. With two of three coordinators upgraded from 7556186, `node assign` predicted no injured segment and needed no `--yes`.
Then `status` had 29 of 30 injured, and `at-risk` none.

**Cause.** The fix of [rollouts-3](rollouts-3-rejected-repairs.md) set `View.HasVersion2Rules` only for the checker and for `WatchFleet`.

**Fix.** The inspection service, the admin client and the metrics set it too, and an assumption keeps it. There was no failed attempt.

**Cost.** None.

**Test.** `TestInspectionFollowsTheOwnerCapOfTheFeatureVersion`.

**Obsolete.** No group serves a request at version 2 any longer, so those rules and their tests [were deleted](../minimum-version.md).

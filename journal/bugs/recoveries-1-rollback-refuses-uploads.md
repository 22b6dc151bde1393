# recoveries-1: after a rollback to 7556186, the shards that an upgraded coordinator had led refused uploads

**Found by** a model that tested the product.

**Symptom.** A fleet has 80 nodes in one region and 36 in nine others. One coordinator is upgraded, a node restarts, and the coordinator is rolled back.
About a third of all PUTs returned 503 until the next fleet epoch.

**Cause.** The new release stored its own region cap (40) and region rule at feature version 2. The old leader selected nodes under a cap of 80 without that rule.

**Fix.** Below feature version 3, a fleet delta has exactly the rules of 7556186 (`Selector.WithRulesOf`), and uploads
[select by them](recoveries-2-upgrade-refuses-uploads.md). There was no failed attempt.

**Cost.** The new placement rules protect uploads only after the last coordinator is upgraded. The fix left repair with the new rules, which caused
[rollouts-3](rollouts-3-rejected-repairs.md).

**Test.** `TestFleetDeltaOfVersion2HasTheRulesOfItsRelease` fails without the fix. On separate processes, none of the finder's PUTs failed with it.
In 91,383 random fleets, the rules were equal to those that the placement package of 7556186 derives.

**Obsolete.** No group serves a request at version 2 any longer, so those rules and their tests [were deleted](../minimum-version.md).

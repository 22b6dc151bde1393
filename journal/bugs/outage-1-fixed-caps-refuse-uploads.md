# outage-1: after a large outage, uploads were refused and repaired segments stayed urgent

**Found by** a model that tested the product, before any release. The [survival model](../survival-model.md) derived the caps from the members, so an outage raised none for 12 hours.
Release ad2f78fe derived them from the healthy nodes.

| Regions lost | Health of an upload | Health after a repair |
|---|---|---|
| 1 of 2, 2 of 4 | 40 | 40, so every segment stayed injured |
| 1 of 3 | 54 | 54 |
| 2, 3 and 4 of 7 | 70, 56 and 42 | at least 60, then 56 and 42 |
| 2 of 3, 3 of 4, 5 of 7 | Refused | |

An upload also stored 60 pieces instead of 80 in most of these fleets. The test of random fleets had found the refusals, and had been changed to accept them.

**Fix.** Each cap is the higher of those that the members and the healthy nodes need. Every upload above has 80 pieces and a health of 80, and a repair reaches 60.
Only the members' caps are retained for 7 days, so the end of an outage shows the true health of the segments that were written during it.

**Sibling.** To make up for the fixed caps, a repair that was not urgent took pieces beyond them. It thereby used all spare nodes of an owner at its cap, and a later exit had no target, as in
[repair-6](repair-6-owner-cap-blocks-exit.md). Again only urgent repair starts for pieces that add no health.

**Tests.** `TestUploadsAndRepairsContinueDuringAnOutageOfAnySize` and `TestRepairThatAddsNoHealthLeavesItsTargetsToExits` fail without the fix. `TestUploadsAndRepairsInRandomFleets` has its earlier checks again.

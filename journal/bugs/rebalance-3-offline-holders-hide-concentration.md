# rebalance-3: offline holders inside a region hid a segment's dependence on it

**Found by** a model that tested the fix of [spread-4](spread-4-outage-concentrates-segments.md). While 17 nodes of the largest region were offline, no repair followed the outage of another, and 20 of 20 objects were unreadable without the largest.

**Cause.** The checker counted the offline slots of all regions as pieces outside the one at its cap.

**First fix.** It counts only those of the other regions.

**Remainder.** The original scenario still left 8 of 20 objects unreadable. Two mechanisms restored the survival of a region, with a gap between them.
In a region with a cap, a repair replaced only excess slots, and each offline holder there makes one of those healthy. Moves of healthy slots applied only to a region without a cap.

**Rejected attempt.** Once no excess slot remained, a second repair replaced offline slots beyond `repair.background_grace` in the region at its cap, until 31 pieces were outside it.
The original scenario then left no object unreadable. But it breaks the promise that such a piece stays listed for `repair.slot_retention`. With outages of that length added,
5 of 6,000 [random fleets](placement-random-fleets.md) failed that check only with the attempt. It also covered neither the grace, nor a region below its cap, nor fleets that need unvetted targets.

**Second fix.** From feature version 4, healthy slots also move out of a region with a cap. No offline slot changes, and the health stays. The scan skips the check
if the health minus the cap is at least 29, which holds for every settled segment at a cap of up to 31. The checker queues no such move during an upgrade, because
the shards would reject it, as in [rollouts-3](rollouts-3-rejected-repairs.md).

With regions of 100, 100 and 4 online nodes, 56 holders in the first, and 12 to 20 of them offline, 24 to 28 pieces stayed outside it. Now at least 29 do, after at most three jobs.

**Wrong test.** The expected failure had only two online regions, where no rule requires the survival of one. No fix could have changed its result.

**Tests.** `TestOfflineHoldersInARegionDoNotHideTheDependenceOnIt` fails without the first fix, and `TestSegmentStopsDependingOnACappedRegionWithOfflineHolders` without the second.
`TestHealthySlotsLeaveACappedRegionFromVersion4` covers the shard's check.

**Since the [survival model](../survival-model.md).** `TestHealthySlotsLeaveARegionBeyondItsCapFromVersion4` tests the shard.

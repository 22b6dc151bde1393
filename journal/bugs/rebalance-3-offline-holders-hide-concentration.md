# rebalance-3: offline holders inside a region hid a segment's dependence on it

**Found by** a model that tested the fix of [spread-4](spread-4-outage-concentrates-segments.md). While 17 nodes of the largest region were offline, no repair followed the outage of another, and 20 of 20 objects were unreadable without the largest.

**Cause.** The checker counted the offline slots of all regions as pieces outside the one at its cap.

**Fix.** It counts only those of the other regions.

**Open.** The original scenario still leaves 8 of 20 objects unreadable. The repair replaces only excess slots, and each offline holder inside the region makes one of those healthy.
A unit test shows that effect.

**Rejected attempt.** Once no excess slot remained, a second repair replaced offline slots beyond `repair.background_grace` in the region at its cap, until 31 pieces were outside it.
The original scenario then left no object unreadable. But it breaks the promise that such a piece stays listed for `repair.slot_retention`. With outages of that length added,
5 of 6,000 [random fleets](placement-random-fleets.md) failed that check only with the attempt. It also covered neither the grace, nor a region below its cap, nor fleets that need unvetted targets.

**Tests.** `TestOfflineHoldersInARegionDoNotHideTheDependenceOnIt` fails without the fix. `TestRepairReplacesOfflineSlotsInTheRegionOnWhichASegmentDepends` is an expected failure.

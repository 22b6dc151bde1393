# spread-2: an outage lowered the owner cap, so repair ignored maintenance and the graces

**Found by** a model that tested the product. One owner had one of three regions. Its maintenance started the repair of 45 of 60 segments within 20 s.

**Cause.** The caps follow from the healthy nodes, so the owner cap fell from 27 to 6. The checker applied that to the offline slots, although their return raises it again.

**Fix.** Offline slots within a grace are also counted under the owner cap of the fleet after their return. The current health and the urgency are unchanged.

**Failed attempt.** Using both caps of that fleet, also for the excess slots. In 11 of 20,000 [random fleets](placement-random-fleets.md), segments then stayed injured or lost the two-region guarantee.

**Remainder.** An outage of a dominant region, which lowers the region cap, still started repairs early. In the [survival model](../survival-model.md) an outage lowers no cap,
which also removed the fix above. `TestOutageOfADominantRegionStartsNoRepairWithinTheGrace` was an expected failure and now passes.

**Tests.** `TestOutageThatLowersTheOwnerCapStartsNoRepairWithinTheGrace` fails without the fix. The model of `TestCountsMatchTheOccupancy` counts in the same way. The original scenario now repairs nothing.

**Cost.** While nodes are within a grace, the checker derives the rules twice for each view.

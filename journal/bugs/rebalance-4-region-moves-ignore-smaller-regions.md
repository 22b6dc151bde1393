# rebalance-4: region moves left only the region with most nodes

**Found by** a model that tested the fix of [spread-4](spread-4-outage-concentrates-segments.md). With `placement.region_cap=80`, an outage of the largest region left 56 pieces in the second,
and 20 of 20 objects were unreadable without it.

**Cause.** The checker chose one region for the whole fleet.

**Fix.** It takes the region that has most healthy pieces of the segment.

**Test.** `TestRegionMoveLeavesARegionThatIsNotTheLargest` fails without the fix.

**Cost.** Without a region cap, a scan reads the region of each holder, and the checker lists targets for each region of over 30 nodes.

# fleet-4: admitting nodes in one region lowered the owner cap, and every upload was refused

**Found by** a model that tested the product, with 60 vetted nodes of 5 owners in 3 regions and 40 new nodes in one of them.

**Cause.** The owner cap assumes that nodes without an owner fill their region. Selection spent half of the owners' pieces there, which left 20 for the others.

**Fix.** A refused selection is repeated, starting outside the regions that got the most pieces. Of 30,000 random fleets, 160 refused uploads although a maximum
flow finds 29 pieces outside their largest region, and none does now. Another 197 have no such placement under the owner cap, and are refused by
[core-2](core-2-small-regions-disable-survival-rule.md). Raising the cap there would let one large owner hold half of each segment.

**What remains.** The lower cap makes stored pieces excess, and repair never moves a healthy piece to free its owner's room. So such segments can count as
injured until nodes join other regions. They keep all their pieces. No fix was tried, and `TestRepairFreesAnOwnersRoomForOtherRegions` is an expected failure.

**Test.** `TestOwnersDoNotReachTheirCapInARegionThatOthersCanFill` fails without the fix. **Cost:** two selections for an upload in such a fleet.

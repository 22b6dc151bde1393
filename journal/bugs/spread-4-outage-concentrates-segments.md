# spread-4: after an outage of one region, segments depended on the largest

**Found by** a model that tested the product. With regions of 90, 55 and 5 nodes, an outage of the second left 56 pieces in the first. After its end, the loss of the first destroyed 20 of 20 objects.

**Cause.** The outage raised the region cap, and repair had to reach a health of 60. After the return, 40 pieces within the cap and 20 retained ones needed no repair.

**Fix.** A segment with excess slots, a region at its cap and under 29 other pieces gets a background repair, which replaces the excess slots.

**Sibling.** If one region has so many nodes that no cap applies, such a segment has no excess slot. Background work then moves healthy slots out of that region, aiming at 35 outside it.
As for [placement-5](placement-5-outage-replaces-vetted-pieces.md), it needs a replaced slot for each missing piece, and shards check each move on the current record from feature version 3.

**Second fix.** Those moves ended at 29 to 33 pieces outside the region. A worker avoids nodes that have just failed, and replaced such targets in the region itself, which shards refuse.
It now replaces them only outside it. `TestRegionMoveReplacesFailedTargetsOutsideTheRegion` fails without that, and on processes all 20 segments reach 35.

**Not covered.** An uncapped region in a fleet that has no rule for its survival, because it has under 3 regions or under 35 other nodes.

**Tests.** `TestSegmentSurvivesItsLargestRegionAgainAfterTheOutageOfAnother`, `TestSegmentSurvivesADominantRegionAgainAfterTheOutageOfTheOthers` and
`TestHealthySlotsLeaveAnUncappedRegionFromVersion3` fail without the fixes. The original scenario now loses no object, also with `placement.region_cap=80`.

**Cost.** A second repair of those segments, or the copy of up to 35 pieces.

# spread-4: after an outage of one region, segments depended on the largest

**Found by** a model that tested the product. With regions of 90, 55 and 5 nodes, an outage of the second left 56 pieces in the first. After its end, the loss of the first destroyed 20 of 20 objects.

**Cause.** The outage raised the region cap, and repair had to reach a health of 60. After the return, 40 pieces within the cap and 20 retained ones needed no repair.

**Fix.** A segment with excess slots, a region at its cap and under 29 other pieces gets a background repair, which replaces the excess slots.

**Open.** If one region has so many nodes that no cap applies, such a segment has no excess slot, and stays as it is. No fix was tried. It needs a move of healthy slots out of that region,
which shards could check as they do those of [placement-5](placement-5-outage-replaces-vetted-pieces.md).

**Tests.** `TestSegmentSurvivesItsLargestRegionAgainAfterTheOutageOfAnother` fails without the fix. The original scenario now loses no object.
`TestSegmentSurvivesADominantRegionAgainAfterTheOutageOfTheOthers` is an expected failure.

**Cost.** A second repair of those segments.

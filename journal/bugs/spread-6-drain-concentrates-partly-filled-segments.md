# spread-6: a drain made partly filled segments depend on the largest region

**Found by** a model that tested the product, in a simulation. On processes, 20 segments had 35, 15 and 14 pieces in three regions. A drain of 2 nodes of the second
moved their pieces to the first, although the others had room. Its loss then made all 20 objects unreadable.

**Cause.** Repair and exits avoided a dominant region only from 45 pieces on. That leaves 35 outside it only in a segment without empty slots.

**Fix.** Until 35 pieces are outside it, a region with most of a segment's healthy pieces gets another only if no other region has room.

**Test.** `TestExitKeepsAPartlyFilledSegmentIndependentOfItsLargestRegion` fails without the fix. On processes, no object is lost.

**Cost.** The small regions get more of the repairs, also on their unvetted nodes.

# rebalance-2: exits beyond the caps made segments depend on one region

**Found by** a model that tested the fix of [spread-1](spread-1-full-region-refuses-uploads.md). Segments had 35 pieces in each of two regions. Exits moved those of the second to the first,
although the second had room, and the objects were unreadable without the first.

**Cause.** Beyond the caps, the selection followed the regions' shares and ignored the excess slots.

**Fix.** Until 35 healthy or excess pieces are outside it, a region with most of them gets another only if no other region has a target.

**Test.** `TestExitBeyondTheCapsKeepsASegmentIndependentOfOneRegion` fails without the fix.

# vetting-wave-1: the vetting of a new cluster's first nodes rebuilt intact segments

**Found by** a model that tested the product, before any release. The same storm injured 9,800 of 12,000 segments, and 10,800 with release ad2f78fe.
Before the loss, 970 of the first 5,500 segments had been repaired to 80 pieces, nearly all on the first vetted nodes.

**Cause.** From 80 vetted nodes on, a segment should survive its unvetted holders. The [survival model](../survival-model.md) queued each one whose free slots could achieve that,
also if its upload had never filled them. Uploads that do not wait for their slowest targets leave such slots.

**Fix.** Only slots that were repaired or have lost their holder count, so background work restores a survival that the segment may have had.

**Effect on measurements.** Storms between 8230dd30 and this fix lost up to a fifth of the segments that were preloaded in their first 10 s to such repairs, mostly those of the lowest health.

**Tests.** `TestVettingOfTheFirstNodesRepairsNoSegmentWithEmptySlots` fails without the fix.

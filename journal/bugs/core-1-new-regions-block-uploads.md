# core-1: adding regions to a vetted fleet refused every upload until the new nodes were vetted

**Found by** a model that tested the product. Two new regions lowered the region cap to 27, so the 80 vetted nodes of the first could not take the
29 pieces that an upload needed on them. The fix and the test are those of [core-3](core-3-repair-moves-data-to-unvetted-nodes.md).

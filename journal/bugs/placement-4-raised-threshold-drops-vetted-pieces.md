# placement-4: with `repair.background_threshold=66`, repair left 14 vetted pieces

**Found by** a model that tested the second fix of core-3. Only 14 excess slots fitted beside that health, so repair retained none. The fix and the test are
those of [placement-1](placement-1-offline-nodes-keep-owner-cap-low.md). Such a segment stays at a health of 63 until the new nodes are vetted.

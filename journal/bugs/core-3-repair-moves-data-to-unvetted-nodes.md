# core-3: after regions were added, repair moved most pieces from vetted to unvetted nodes

**Found by** a model that tested the product. Four new regions beside 80 vetted nodes left 24 pieces on those, and the loss of the new nodes
destroyed 20 of 20 objects.

**Cause.** The caps followed from all healthy nodes. They fell at once, and repair replaced the intact pieces beyond them.

**Fix.** The caps still fall. While vetted nodes cannot take 35 pieces within them, repair leaves excess vetted slots listed until a segment has 31 vetted
pieces. With 14 of those healthy, the other 49 slots give a health of 63, so the two-region guarantee holds too. The owner cap stays high enough for 35
vetted pieces, as [core-1](core-1-new-regions-block-uploads.md) explains.

**Failed attempt.** The first fix raised the region cap in a fleet with 80 healthy vetted nodes. That postponed the two-region guarantee until the new nodes
were vetted, and with one of exactly 80 offline, repair left 14 vetted pieces.

**Test.** `TestRepairAfterGrowthSurvivesTwoRegionsAndTheUnvettedNodes` fails without the fix. The original scenario leaves 31 vetted pieces, and loses no object.

**Cost.** Such a repair ends at a health of 63 instead of 80.

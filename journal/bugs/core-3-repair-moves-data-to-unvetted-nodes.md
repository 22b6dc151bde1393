# core-3: after regions were added, repair moved most pieces from vetted to unvetted nodes

**Found by** a model that tested the product. Four new regions beside 80 vetted nodes left 24 pieces on those, and the loss of the new nodes
destroyed 20 of 20 objects.

**Cause.** The caps followed from all healthy nodes. They fell at once, and repair replaced the intact pieces beyond them.

**Fix.** In a fleet with 80 vetted nodes, the region cap and the owner cap stay high enough for those to hold 35 pieces.

**Test.** `TestUploadMustSurviveItsUnvettedHoldersOnlyIfVettedNodesHaveRoom` fails without the fix.

**Cost.** A fleet that grows from one or two regions gets the two-region guarantee only when new nodes are vetted. Its alert says so meanwhile.

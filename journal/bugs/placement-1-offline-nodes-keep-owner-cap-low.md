# placement-1: offline vetted nodes kept the owner cap low, and repair moved data to unvetted nodes

**Found by** a model that tested the second fix of [core-3](core-3-repair-moves-data-to-unvetted-nodes.md). With 80 vetted nodes of one owner and 30 others offline,
20 of 20 objects came to depend on the new nodes.

**Cause.** The owner cap counted the room of the offline nodes. Repair then retained no excess slot, because 20 would not have sufficed.

**Fix.** The cap also rises until the vetted nodes that accept uploads can hold 35 pieces. If 29 vetted pieces need more than 20 excess slots, repair retains up to 28.

**Tests.** `TestUnavailableVettedNodesDoNotKeepTheOwnerCapLow` and `TestExitsAndALowOwnerCapLeaveEnoughVettedPieces` fail without the fix.

**Cost.** With fewer than 80 vetted nodes of one owner, a segment can stay at a health of 55 until other nodes are vetted. It has all 80 pieces meanwhile.

**Since the [survival model](../survival-model.md).** `TestUploadUsesOneVettedOwnerIfTheOthersAreUnavailable` has the scenario. An outage no longer raises the cap, and the upload exceeds it instead.

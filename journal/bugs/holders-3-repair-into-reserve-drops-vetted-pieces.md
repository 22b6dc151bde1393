# holders-3: once the unvetted nodes had only their reserve, repair replaced vetted pieces on them

**Found by** a model that tested the fix of [core-3](core-3-repair-moves-data-to-unvetted-nodes.md). Repair left 147 of 314 objects with under 29 vetted pieces, although no vetted node had a fault.

**Cause.** Repair retained vetted slots only if an unvetted node had space outside its reserve. But it also writes to the reserve.

**Fix.** Any unvetted node that can take a piece counts.

**Not covered.** While every unvetted node is full, no repair starts only to replace lost vetted pieces.

**Test.** `TestRepairIntoTheReserveOfUnvettedNodesKeepsVettedPieces` fails without the fix. **Cost:** that of core-3.

In two runs of the original scenario, repair after the loss took no object below 31 vetted pieces. In one of them, 1 of 314 objects had only 14 before that loss, probably because of [holders-4](holders-4-offline-node-ends-vetted-rule.md).

# caps-2: lost vetted pieces were not replaced once a segment had no excess slot

**Found by** a model that tested the second fix of [placement-2](placement-2-exit-moves-vetted-pieces-to-unvetted-nodes.md). With two vetted regions, the loss of 18 nodes left
5 and 9 of 20 segments with 24 to 28 vetted pieces.

**Cause.** Only an excess slot told such a segment from one of a new cluster.

**Fix.** The repair also starts if the fleet has 80 vetted nodes, and the caps let them take fewer than 35 pieces.

**Test.** `TestLostVettedPiecesAreReplacedWithoutAnExcessSlot` fails without the fix. **Cost:** that of placement-2.

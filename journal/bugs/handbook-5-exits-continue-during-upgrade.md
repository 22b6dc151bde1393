# handbook-5: the upgrade steps said that exits wait for the last coordinator

**Found by** a model that tested the product. With two of three coordinators upgraded, a drained node exited under the old control leader. No piece was lost.

**Cause.** Only an upgraded leader waits. Code in this release cannot change what one of 7556186 decides.

**Fix.** The step in CHANGELOG.md states both cases, and says to drain no node meanwhile. It has no cost and no test.

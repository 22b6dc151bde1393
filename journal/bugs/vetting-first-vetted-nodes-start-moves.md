# The first vetted nodes of a new cluster started moves

**Found by** `TestAccountingRecordsEachIntervalOnceAcrossFailovers`, whose nodes' holdings changed although nothing was uploaded or repaired.

**Cause.** [The survival model](../survival-model.md) counts the loss of the unvetted holders as a failure once 35 nodes are vetted. A segment whose slots had been
filled after its commit then moved pieces to those nodes, until they held 31. In a large new cluster, that would have sent a third of such data to 35 nodes.

**Fix.** That failure starts work only while uploads must survive it too, which takes 80 vetted nodes.

**Failed attempt.** Dropping the failure below 80 vetted nodes let repairs and exits take existing segments off the vetted nodes, which two tests caught.

**Test.** `TestFirstVettedNodesOfANewClusterStartNoMoves`.

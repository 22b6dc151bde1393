# followup-23: a restore disqualified a node that had completed its exit

**Found by** a model testing the product. The owner had removed the node, which then forfeited its held pay.

**Cause.** The restored metadata waited for its reconciliation and its sample.

**Fix.** A node that was online and exiting in the backup, and has been absent since the first hour after the recovery, exits after half of `node.offline_disqualify_after`, once no slot names it.

**Cost.** An exiting node that fails at the time of a recovery keeps its held pay without a sample. A model that read the code noted that a cheater could choose that time. From feature
version 5, a short loss after a recent backup exempts only the nodes that had passed their sample, because the delay of exits outlasts such a loss. That was not run on separate processes.

**Sibling.** A node whose whole exit followed the restore point looks like one that has failed. An exit now [outlasts the earlier backups](followup-11-drain-loses-deleted-objects.md), so each unexpired one has its request.

**What remains.** After an expired backup, a lowered retention, or an override without a backup, the metadata is the same for both nodes, and neither sends a message. `TestNodeWhoseWholeExitIsLostExits` is an expected failure.

**Test.** `TestExitingNodeThatNeverReturnsAfterARecoveryExits`.

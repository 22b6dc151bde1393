# procedures-2: a trial of a backup from before a removal took over returning nodes

**Found by** a model that repeated [restore-5](restore-5-returning-nodes-follow-trial-restore.md) with an earlier backup. All live coordinators stopped.

**Cause.** The removed coordinators were members in that backup, so a trial at their addresses counted as a restore in place.

**First fix, since deleted.** `cluster restore` asks the previous addresses for their members. If a cluster answers and has none at a restored address, the new one
awaits a join token. If none answers, the restored coordinators state their addresses when they call their predecessors, until a join token is
created. A coordinator whose cluster has no member at any of them keeps running: its online nodes cannot have moved there.

The restored coordinators also repeat the command's question twice a second, and admit no node before the first attempt. Once a previous cluster
with the fleet answers and has no member at a restored address, they refuse nodes until a join token is created.

**What that left open.** While it has reached no such cluster, the trial still takes the nodes that were offline since the removal, and they then refuse the live
cluster. If those are 35 or most of the fleet, a process whose file lists the trial's address follows it too. Coordinators of 7556186 or earlier
still stop, and their answers do not count, because they do not state whether they have the fleet.

**Why no inference is right.** Take two histories with one backup. In the first, the cluster is destroyed and restored at one member's address. In the
second, that member is removed, the same command starts a trial there, and the live cluster is unreachable. In both, a node that has been offline since
the backup then calls. The command, the restored coordinator and the node have the same inputs in both. O4 requires that the node continues in the
first, and O9 that it does not in the second. Only a further step of the operator in every real restore could separate them.

**Failed attempt.** That step as the default: a restore that reaches no old coordinator awaits a join token. The trial then took no node. But the
documented restore in place refused its nodes too, and both tests of it that were run timed out after 3 minutes.

**Fix.** The operator [declares the restore](../declared-restore.md), and a trial has its own certificate authority.

**Test.** `TestTrialAtTheAddressOfARemovedMemberAffectsNothing`, on separate processes.

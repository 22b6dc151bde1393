# restore-5: nodes that returned from an outage followed a trial restore, which then stopped the live cluster

**Found by** a model that tested the fix of [operator-1](operator-1-trial-restore-stops-live-cluster.md). 12 of 42 nodes had been offline while
three coordinators were removed. They called a trial at those addresses, which took them for the fleet and superseded the live coordinators.

**Cause.** A restored cluster answered every node, although a node may know its address only as that of a former member.

**Fix.** A restore that keeps no member's address refuses nodes, without showing its incarnation, until a join token is created. A real restore
at new addresses needs that token anyway, and a trial does not. This protects nodes of every release.

**Rejected.** A flag for trials would be unsafe by default. A node that asks the other members first needs a second connection for each change of
coordinator, and helps only upgraded nodes.

**Cost.** If all coordinators were replaced after the backup and the restore uses their addresses, the operator must create one token, which no node needs.

**Test.** `TestRestoreAtNewAddressesRefusesNodesUntilItCreatesAToken`.

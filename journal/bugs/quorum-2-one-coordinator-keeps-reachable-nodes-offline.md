# quorum-2: a coordinator without an outbound route kept reachable nodes offline

**Found by** a model that tested the product. With 2 of 5 coordinators unable to open connections, two fifths of the nodes that had recovered or moved stayed
offline and unpaid.

**Cause.** Only the coordinator that receives a heartbeat dials the node, and the node kept that connection for 15 to 45 minutes.

**Fix.** A node tries the other coordinators first once one has rejected its address or its join for `node.offline_timeout` and a heartbeat interval.
Leaving at the first rejection would restart the wait of every change of address. With a random next coordinator, 1 of 28 nodes was still offline after 150 s, so the order is fixed.

**Test.** `TestNodeLeavesACoordinatorThatKeepsRejectingItsAddress` fails without the fix.

**What remains.** Nodes of v0.4.0 and earlier stay with their coordinator, and no alert names it.

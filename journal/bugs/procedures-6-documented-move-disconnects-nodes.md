# procedures-6: the documented move of all coordinators disconnected every node

**Found by** a model that followed the manual. 38 of 38 nodes reached no coordinator afterwards.

**Cause.** Nodes learn addresses from heartbeat replies. A coordinator that knew the new ones was already at an address that no node knew.

**Fix.** After the move, `coordinator announce-addresses` sends an [address notice](../../docs/formats.md) to each node without
heartbeats. An order authenticates it. The node only adds candidates, whose certificate and incarnation it checks as usual. A
restored cluster has another order key, so a trial takes no node that way.

**Failed attempt.** The first change only made the manual move one coordinator at a time, which weakened the promise.
The second sent notices without a command, which caused [moves-1](moves-1-former-hosts-take-nodes.md).

**Limit.** Nodes of 7556186 or earlier take addresses only from heartbeat replies and tokens, so no change of the coordinators can reach them.

**Cost.** One command after a move, repeated for the nodes that were down.

**Tests.** `TestNodesFollowAMoveOfAllCoordinators`, on separate processes, and `TestOnlyAnAuthenticNoticeAddsCoordinators`.
`TestVersion2NodeNeedsNoNewToken` shows the limit as an expected failure.

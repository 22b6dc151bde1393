# procedures-6: the documented move of all coordinators disconnected every node

**Found by** a model that followed the manual. 38 of 38 nodes reached no coordinator afterwards.

**Cause.** Nodes learn addresses from heartbeat replies. A coordinator that knew the new ones was already at an address that no node knew.

**Fix.** The control leader sends an [address notice](../../docs/formats.md) to each node that has missed two heartbeats, also to one that was
offline during the move. An order authenticates it. The node only adds candidates, whose certificate and incarnation it checks as usual. A
restored cluster has another order key, so a trial takes no node that way.

**Failed attempt.** The first change only made the manual move one coordinator at a time, which weakened the promise.

**Limit.** Nodes of 7556186 or earlier take addresses only from heartbeat replies and tokens, so no change of the coordinators can reach them.

**Cost.** The leader dials each node without heartbeats every 20 s, 256 at a time.

**Tests.** `TestNodesFollowAMoveOfAllCoordinators`, on separate processes, and `TestOnlyAnAuthenticNoticeAddsCoordinators`.
`TestVersion2NodeNeedsNoNewToken` shows the limit as an expected failure.
The reproduction passes on separate processes.

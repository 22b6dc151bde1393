# moves-1: outdated copies of the coordinators took all nodes by address notices

**Found by** a model that tested the fix of [procedures-6](procedures-6-documented-move-disconnects-nodes.md), which caused it. The former hosts
started again. In a 15 s outage of the live cluster, 38 of 38 nodes followed them, and purged the pieces of 20 acknowledged objects.

**Cause.** Every control leader sent notices to the nodes without heartbeats, and a copy has the live order key and incarnation.

**Fix.** Only the operator's command sends notices, once. It stores nothing that a copy could inherit.

**Rejected.** A version of the address list would stop the former hosts, but a copy at new addresses has exactly the inputs of a real move.

**Cost.** A move of all coordinators needs that command.

**Test.** `TestNodesFollowAMoveOfAllCoordinators`, on separate processes.

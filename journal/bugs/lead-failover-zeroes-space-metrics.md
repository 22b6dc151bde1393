# Lead: the space metrics fell to 0 after a failover

A model that tested the product noticed it. `nimbara_nodes_free_bytes` and `nimbara_nodes_used_bytes` were 0 until the nodes' next
heartbeats. `CapacityLow` is their ratio, so a scrape at that time could restart its hour.

**Cause.** The metrics summed only the heartbeats that the current leader had received.

**Fix.** A node without one counts with its replicated space, as in `admin status`. Trash is not replicated, so
`nimbara_nodes_trash_bytes`, which no alert uses, still omits such a node.

**Test.** `TestNodeWithoutAHeartbeatAtANewLeaderHasItsReplicatedSpace`.

**Cost.** None.

# followup-19: retransmitted heartbeats renewed the lease of a superseded quorum

**Found by** a model that tested the product. When the nodes' route to the old coordinators returned, those acknowledged 60 writes that were lost.

**Cause.** The kernel retransmitted each node's last heartbeat, from before the restore, and the leader dated it by its arrival.

**Fix.** A node sends a heartbeat only after the previous reply on its connection, or after the handshake. The coordinator dates it by that event, plus the
idle time that the node states. Echoing the control time was rejected, because that clock stops while the coordinators are paused.

**Test.** `TestHeartbeatCountsFromWhenItWasSent` fails without the fix.

**Cost.** A node of v0.4.0 or earlier states no idle time, so it grants a lease that is shorter by one heartbeat interval: 24 s instead of 30.

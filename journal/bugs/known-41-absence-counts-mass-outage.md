# known-41: the 30 days until disqualification include outages of the cluster

A model found it by reading. After a long outage of the cluster, a node that was offline at its end was disqualified an hour later.

**Cause.** Liveness measured the time since the last heartbeat, although deadlines are to stop while most nodes are silent.

**Fix.** It also waits for the age of the node's oldest pending challenge. That age is replicated, and advances only across attributable attempts.

**Tests.** `TestOutageOfMostNodesDoesNotCountTowardTheAbsenceLimit` and `TestOfflineNodeWithAnUnexpiredAbsenceIsNotDisqualified`.

**Cost.** Paused audits or absent workers postpone the disqualification, and a restore restarts the 30 days. Repair does not wait for it.
A node without pieces has no challenge, and keeps the old rule.

The row's other parts are [service-3](service-3-empty-node-that-refuses-workers-is-paid.md) and [node-2](node-2-send-limit-fails-audits.md).

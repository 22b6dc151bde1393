# verdicts-1: a gateway of 7556186 followed an unrecognized trial restore

A model that tested the product found it. The trial ran at a removed member's address, which the gateway's file still listed, and reached
no live coordinator. After a rolling restart of the live ones, `ListBuckets` returned 503, also 10 s after the trial had stopped.
A current gateway was unaffected.

**Cause.** The old router adopts any higher incarnation, and only a recognized trial hid its topology.

**Fix.** A coordinator of an unconfirmed restore hides its topology from the routers of earlier releases until it has
reported the fleet once, or a join token is created. Nodes do not use the topology, and coordinators and current admin programs are exempt, so a real restore
gets its fleet and its unlock as before.

**Test.** `TestUnconfirmedRestoreWithoutNodesIsHiddenFromEarlierRouters`. On separate processes, the gateway stayed with the live cluster in
2 of 2 runs. With the gateway, the worker and the nodes of 7556186, a real restore without a join token served requests after its unlock,
and after a restart of all coordinators.

**Cost.** Those programs follow a real, unconfirmed restore only once it has had its fleet ([dials-3](dials-3-old-viewer-waits-for-fleet.md)).

**Limit.** They still follow a trial that has [taken the fleet](procedures-2-trial-of-older-backup-takes-nodes.md), as current ones do.

# known-25: a restore below the incarnation that the nodes had seen succeeded, and then served nothing

**Found by** a model that tested the documented limits.

**How it showed.** After a restore with a clock one day ahead, a second restore and its unlock succeeded, but every GET gave 503. All nodes were
shown as online, and only the logs of nodes and gateways named the cause.

**Cause.** A restore runs offline, and cannot know the highest incarnation. Nodes refused the replies without telling the coordinators.

**Fix.** A heartbeat carries the node's incarnation, and is refused if that is higher. If most nodes state a higher one, `access unlock` fails
and `admin status` has a critical alert. Both show the value for `--after-incarnation`.

**Rejected.** Raising the incarnation automatically would let untrusted nodes exhaust its range, and let a superseded cluster take the fleet back.

**Cost.** One field in each heartbeat.

**Test.** `TestHigherIncarnationOfMostNodesIsReported`.

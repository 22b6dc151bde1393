# piecestore-2: one wrong bit in an ID file ends a node's damage reports

A model that tested the product found it. The coordinator refused every report of the node, also after restarts.

**Cause.** One invalid piece ID, from a file without a checksum, made the coordinator refuse the whole batch, which the node repeated forever.

**Fix.** The coordinator omits such IDs, as it omits pieces that the node does not hold. That also helps earlier nodes.

**Test.** `TestWatcherFollowsOutageRotationAndExit` and `FuzzParsePieceIDs`.

# archive-10: after a restore during a rotation, a later node did not rejoin

**Found by** a model testing the product.

**Effect.** It logged that its join token is unknown.

**Cause.** That of [rotation-3](rotation-3-restore-refuses-later-nodes.md).

**Fix.** The node rejoins suspended, and the restore's warning says how to reinstate it. The finder's script passes once it follows that warning.

**Test.** `TestNodeRejoinsSuspendedAfterARestoreDuringARotation`.

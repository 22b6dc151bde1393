# rotation-3: a restore during a rotation refused the nodes that joined after the backup

**Found by** a model testing the product.

**Effect.** 18 nodes needed new tokens, and all objects were unreadable until then.

**Cause.** The restore activates the newest secrets, and the nodes' rejoin tickets are of earlier ones, which a thief can forge.

**Fix.** For 7 days, such a ticket admits a node as suspended: its pieces are adopted and read, but it gets no piece and no pay, and counts for no health until the operator reinstates it. Nothing distinguishes the ticket from a forged one, so a full admission would give a thief any region and owner. At most as many nodes as the backup has join that way, which bounds a thief's share of the fleet. A thief can use up that number, and the remaining nodes then need tokens, as before.

**Test.** `TestOutdatedTicketsAdmitFewNodesAndOnlySuspended` and `TestNodeRejoinsSuspendedAfterARestoreDuringARotation`.

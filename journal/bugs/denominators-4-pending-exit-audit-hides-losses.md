# denominators-4: a node keeps only the pieces of its pending exit audit, and exits

A model that tested the product found it. The node failed all reads, destroyed 484 of 500 pieces, and answered its 16 pending challenges once
repair had replaced every piece. It had no failure.

**Cause.** Pending challenges stop the escalated ones, and undisclosed challenges start only at 32. One new challenge in 19 s remains, so an exit
that ends within about a minute gets fewer than the 3 failures that suspend a node.

**Fix.** The [sealed sample](../sealed-sample.md) is drawn before the moves, and disclosed only after them. Any threshold of pending challenges is
insufficient, because the node chooses how many it answers.

**Test.** `TestExitNeedsPiecesThatTheNodeWasNotAskedFor`, with 0 to 32 pending challenges and across a failover.

**Failed attempt.** Accepting repair's reported losses up to 32 pending challenges, instead of 16, added no challenge on separate processes, where
the node's reads failed until its pieces were replaced. The node still exited.

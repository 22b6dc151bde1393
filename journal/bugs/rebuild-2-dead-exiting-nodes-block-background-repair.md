# rebuild-2: dead exiting nodes counted toward the background threshold

**Found by** a model that tested the product. After a drain of 15 suspended and stopped nodes, over 1,000 segments stayed at a health of 52 to 59
with nothing queued, and the loss of two regions destroyed 30 objects.

**Cause.** Every exiting slot counted as about to move. That of an offline node which awaits its sample never moves. Repairs also kept such slots listed.

**Fix.** An exiting slot counts if its move is queued, or if it would count without the exit, under the same caps. `isKeptForExit` decides that for the
threshold, the number of writes and the choice of slots.

**Tests.** `TestExitingSlotsThatMayNeverMoveAreReplaced` fails without the fix. The property test of rebuild-1 includes such nodes.

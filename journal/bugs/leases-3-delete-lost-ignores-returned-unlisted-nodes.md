# leases-3: `delete-lost` stopped counting unreconciled, disqualified nodes when they returned

**Found by** a model that tested the fix of [operator-7](operator-7-delete-lost-ignores-unlisted-nodes.md). It deleted 5 objects, and 5 others in the
same state recovered after `node reinstate` and `reconcile`.

**Cause.** To leave out nodes that were disqualified long before the backup, that fix counted a disqualified one only during an outage that began later.

**Fix.** Every unreconciled node counts, unless it has exited or is retired and absent.

**Test.** `TestUnlistedNodeMayHoldAPieceOfAnySegment` fails without the fix.

**Cost.** After a restore, the operator must also retire the nodes that were disqualified earlier. Each disqualified node that keeps running counts as a
piece of every segment, so `delete-lost` can refuse an object that is lost. Its owner can still delete it.

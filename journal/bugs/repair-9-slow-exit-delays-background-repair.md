# repair-9: a slow exit delayed the background repair of its segments

**Found by** a model that fixed [core-4](core-4-exit-in-maintenance-blocks-background-repair.md). Segments stayed at a health of 52 to 59, and so without the
two-region guarantee, until a slow exiting node had delivered their pieces.

**Cause.** Background repair followed the segment's move, and moves ran in the order of the scan.

**Fix.** If the move would leave a health below 60, one job repairs the segment from any 29 holders and replaces the exiting slots. It is scheduled as a move,
ahead of the other moves. Ranking it as background repair would make exits wait for all other work.

**Tests.** `TestSlowExitDoesNotDelayBackgroundRepair` fails without the fix. `TestMoveThatIncludesARepairPrecedesOtherMoves` covers the order.

**Cost.** Those repairs use the bandwidth share of moves, so an exit can take longer.

# placement-2: exits moved vetted pieces to unvetted nodes until segments depended on those

**Found by** a model that tested the second fix of [core-3](core-3-repair-moves-data-to-unvetted-nodes.md). Draining 10 of 90 vetted nodes in one region did that to half
of the objects.

**Cause.** An exit preferred an unvetted node within the caps to a vetted one beyond them.

**Fix.** A move exceeds the caps to leave 31 pieces on vetted nodes. Repair retains vetted excess slots also if fewer than 29 remain.

**What remains.** A repair places within the caps, so in such a fleet an unvetted node replaces a vetted piece that is lost, or exiting while the segment needs repair.
There was no time for the cap waiver at apply that a fix needs. `TestRepairReplacesLostVettedPiecesOnVettedNodes` is an expected failure.

**Test.** `TestExitsAndALowOwnerCapLeaveEnoughVettedPieces` fails without the fix. **Cost:** such a move adds no health.

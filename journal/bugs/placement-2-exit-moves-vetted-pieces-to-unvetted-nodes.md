# placement-2: exits moved vetted pieces to unvetted nodes until segments depended on those

**Found by** a model that tested the second fix of [core-3](core-3-repair-moves-data-to-unvetted-nodes.md). Draining 10 of 90 vetted nodes in one region did that to half
of the objects.

**Cause.** An exit preferred an unvetted node within the caps to a vetted one beyond them.

**Fix.** A move exceeds the caps to leave 31 pieces on vetted nodes. Repair retains vetted excess slots also if fewer than 29 remain.

**Sibling.** Repair placed only within the caps, so an unvetted node replaced each lost vetted piece. While an excess slot took over, no repair even started.
A repair now gives vetted nodes beyond the caps the pieces that it does not need for a health of 60, until they have 31. A segment with excess slots, free slots and
at most 29 vetted pieces gets a background repair. From feature version 3, a shard accepts such replacements up to 34 vetted pieces.
[Outages](placement-5-outage-replaces-vetted-pieces.md) are a further sibling.

**Failed attempt.** Any vetted node could be such a target. In [random fleets](placement-random-fleets.md), one beyond both caps made two later slots excess, and so
lowered the health. A repair takes such a node only if its other writes compensate for that, and a move only if it has no other.

**Rejected.** Repairing every segment with few vetted pieces, with or without excess slots. When the first 80 nodes of a large new cluster become vetted, that would move
over a third of its data to them.

**Tests.** `TestExitsAndALowOwnerCapLeaveEnoughVettedPieces`, `TestRepairReplacesLostVettedPiecesOnVettedNodes` and `TestVettedReplacementsExceedTheCapsFromVersion3` fail
without the fixes. On 150 node processes, the loss of 10 vetted ones left a mean of 30.95 vetted pieces, and all 20 objects readable without the unvetted nodes.

**Cost.** Such a piece adds no health, and its repair may read 29 pieces to write 2. Until an upgrade has finished, shards refuse it, and the background repair can repeat.

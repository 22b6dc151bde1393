# placement-5: urgent repair during a brief outage of the vetted region left 14 to 27 vetted pieces

**Found by** a model that searched simulated fleets after the fix of [core-3](core-3-repair-moves-data-to-unvetted-nodes.md).

**Cause.** An urgent repair went on to a health of 66 at once, and replaced the offline slots on unvetted nodes.

**First fix.** Within `repair.offline_grace`, a repair keeps 31 vetted slots listed if only unvetted nodes could replace them. A health of 49 ends the urgency.

**Second fix.** After the grace, repair must reach a health of 60, which [leaves 20](repair-8-offline-slots-are-replaced-early.md) offline slots. So when the vetted nodes
return, background work moves pieces back until they have 31. From feature version 3, a shard lets such a move replace a healthy unvetted slot. It checks on the current
record that a health of 60 remains, and 31 pieces outside the target's region and owner, so a stale writer stays harmless.

The move is queued only if the segment has a replaced slot (generation above 0) on an unvetted node for each missing piece. That tells it from
[a segment of a new cluster](placement-2-exit-moves-vetted-pieces-to-unvetted-nodes.md), whose first 80 vetted nodes would otherwise get over a third of all data.

**Failed attempt.** Only the replaced slots were sources. In 7 of 2,000 [random fleets](placement-random-fleets.md), that left too few vetted pieces, because the moves would have
concentrated the segment on one owner or region.

**What cannot be kept.** During an outage beyond the grace, a repaired segment depends on unvetted nodes. After it, a health of 60 and the survival of a region or an owner take precedence.

**Tests.** `TestUrgentRepairKeepsVettedSlotsOnlyWithinTheOfflineGrace` fails without the first fix. `TestVettedPiecesAreRestoredAfterAnOutageBeyondTheGrace`,
`TestHealthySlotsMoveToVettedNodesWithinTheRules` and `TestPiecesReturnToVettedNodesAfterTheirOutage` fail without the second. On 150 node processes, all 20 segments
had 31 vetted pieces after an outage beyond the grace, against 20 before, and were readable without the unvetted nodes.

**Cost.** If that region is really lost, segments stay at 49 for 10 minutes, and need a second repair. The moves copy up to 31 pieces, and with one vetted region lower
the health from 74 to 63. Until an upgrade has finished, shards refuse them, and they can repeat.

**Since the [survival model](../survival-model.md).** Repair no longer retains offline vetted slots for 10 minutes; the moves restore them (`TestVettedSlotsThatAnUrgentRepairReplacedAreRestored`).

# placement-5: urgent repair during a brief outage of the vetted region left 14 to 27 vetted pieces

**Found by** a model that searched simulated fleets after the fix of [core-3](core-3-repair-moves-data-to-unvetted-nodes.md).

**Cause.** An urgent repair went on to a health of 66 at once, and replaced the offline slots on unvetted nodes.

**Fix.** Within `repair.offline_grace`, a repair keeps 31 vetted slots listed if only unvetted nodes could replace them. A health of 49 ends the urgency.

**What cannot be kept.** After the grace, repair must reach 52, and 52 + 29 exceeds the 80 slots, as in [repair-8](repair-8-offline-slots-are-replaced-early.md). So after a
longer outage, a segment depends on the new nodes until they are vetted. Moving pieces back was not tried: at a region cap of 14 it would lower a health of 80 to 63, and such a
segment looks like [one of a new cluster](placement-2-exit-moves-vetted-pieces-to-unvetted-nodes.md).

**Test.** `TestUrgentRepairKeepsVettedSlotsOnlyWithinTheOfflineGrace` fails without the fix. On 150 node processes, an outage of a minute left 31 vetted pieces.
`TestVettedPiecesAreRestoredAfterAnOutageBeyondTheGrace` is an expected failure.

**Cost.** If that region is really lost, segments stay at 49 for 10 minutes, and need a second repair.

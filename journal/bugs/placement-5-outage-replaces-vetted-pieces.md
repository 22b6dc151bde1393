# placement-5: urgent repair during a brief outage of the vetted region left 14 to 27 vetted pieces

**Found by** a model that searched simulated fleets after the fix of [core-3](core-3-repair-moves-data-to-unvetted-nodes.md).

**Cause.** An urgent repair went on to a health of 66 at once, and replaced the offline slots on unvetted nodes.

**Fix.** Within `repair.offline_grace`, a repair keeps 31 vetted slots listed if only unvetted nodes could replace them. A health of 49 ends the urgency.

**What cannot be kept.** With one or two vetted regions, no policy leaves 29 vetted pieces without lowering health:

- During the outage, 29 listed offline slots limit health to 51. After the grace, repair must reach 52, and later 60, which [leaves 20](repair-8-offline-slots-are-replaced-early.md).
- After the return, the other 60 slots are healthy. So each further vetted piece replaces a healthy one, and beyond 14 in a region it adds no health. With one region,
  9 such moves lower the health from 74 to 65. With two, the last one lowers it from 80 to 79.

Moving pieces back was not tried. Shards would have to accept the replacement of a healthy slot by an excess one, and their refusal is what keeps a stale writer harmless. With three
or more vetted regions offline at once, the moves would lower no health. But the record then looks like [one of a new cluster](placement-2-exit-moves-vetted-pieces-to-unvetted-nodes.md), whose first 80 vetted nodes would
get over a third of all data. The manual promises 29 vetted pieces only for an upload.

**Test.** `TestUrgentRepairKeepsVettedSlotsOnlyWithinTheOfflineGrace` fails without the fix. On 150 node processes, an outage of a minute left 31 vetted pieces.
`TestVettedPiecesAreRestoredAfterAnOutageBeyondTheGrace` is an expected failure.

**Cost.** If that region is really lost, segments stay at 49 for 10 minutes, and need a second repair.

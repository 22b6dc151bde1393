# placement-6: repair replaces offline slots early while it retains excess vetted ones

**Found by** [random fleets](placement-random-fleets.md), in seeds 42618 and 52564. It was not repeated on processes. Repair replaced 7 and 10 slots of briefly offline nodes, although
moving excess slots would have reached a health of 60. No segment had fewer retrievable pieces afterwards.

**Cause.** If vetted nodes may have room for fewer than 35 pieces, repair retains excess vetted slots, because their targets could be unvetted. It then needs the offline slots for its health.
Here the targets were vetted, so the next repair replaced the excess slots too.

**Failed attempt.** Repair retained one slot fewer for each vetted target with room. In the fleet of the test, it then replaced 1 offline slot instead of 10, and wrote 15 pieces instead of 20.
But a failed put goes to an unvetted node. With the vetted targets excluded from the selection, as after failed puts, the segment ended with 17 vetted pieces instead of 31, so it depended on unvetted nodes.

**Postponed.** The attempt was discarded, because the bug costs only repair traffic. An earlier retention that assumed the best placement [left 26 to 28 vetted pieces](placement-random-fleets.md).

**Test.** `TestRepairMovesExcessVettedSlotsBeforeItReplacesOfflineOnes` was an expected failure. The [survival model](../survival-model.md) closed it: a plan moves
pieces beyond the caps before it replaces offline slots, and a shard refuses a move that makes the segment depend on unvetted nodes.
`TestMoveThatLowersTheDeficitMustKeep29VettedPieces` covers that refusal.

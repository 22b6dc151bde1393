# holders-7: repair replaced offline vetted slots while it kept offline unvetted ones

**Found by** a model that looked for siblings of [holders-3](holders-3-repair-into-reserve-drops-vetted-pieces.md). On 150 node processes with one vetted region, an outage of 9 vetted and 10 unvetted nodes
left 1 of 20 segments with 25 listed vetted pieces.

**Cause.** A repair that needs some offline slots took them in order of piece number, and its targets were unvetted.

**Fix.** It takes those of unvetted nodes first. The number of writes is the same.

**Test.** `TestRepairReplacesOfflineUnvettedSlotsBeforeVettedOnes` fails without the fix. The same outage now leaves at least 32.

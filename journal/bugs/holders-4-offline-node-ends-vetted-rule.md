# holders-4: one offline vetted node ended the rule for vetted pieces

**Found by** a model that looked for siblings of [holders-3](holders-3-repair-into-reserve-drops-vetted-pieces.md). On 150 node processes with 80 vetted ones in one region, one of them offline, 20 of 20 uploads had 14 vetted pieces.

**Cause.** The rule needed 80 healthy vetted nodes. Such an upload fills all 80 slots, so no repair added vetted pieces after the return.

**Fix.** The rule needs 80 vetted nodes that have not left, 35 of them healthy. Shards enforce that from feature version 3, because version 2 admits no piece beyond the caps.

**Not covered.** With under 35 healthy vetted nodes, uploads continue without the rule.

**Test.** `TestUploadSurvivesItsUnvettedHoldersWhileVettedNodesAreOffline` fails without the fix. The same uploads now have 34 vetted pieces.

**Cost.** Their health is 60 instead of 80. If the vetted nodes are full, an outage of some no longer ends the refusal of uploads.

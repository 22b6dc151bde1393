# holders-6: offline holders did not count toward the limit of a dominant region

**Found by** a model that looked for siblings of [repair-12](repair-12-repair-fills-dominant-region.md). On 150 node processes with `placement.region_cap=80`, 18 nodes of the largest region were offline while 5 outside it drained.
That left 20 of 20 segments with 30 to 32 pieces outside it instead of 35.

**Cause.** The limit of 45 counted only healthy slots, but offline ones stay listed and return.

**Fix.** A region's unhealthy slots also count, until the other regions have 35 healthy pieces.

**Failed attempt.** A selection dropped a closed region for good, so all of a job's pieces went to the small regions.

**Test.** `TestOfflineHoldersCountTowardTheLimitOfADominantRegion` fails without the fix, and with that attempt. The same drain now leaves 35. **Cost:** that of repair-12.

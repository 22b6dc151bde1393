# repair-12: repair and exits moved pieces into a dominant region until segments depended on it

**Found by** a model that read the fix of [core-2](core-2-small-regions-disable-survival-rule.md). On 150 node processes with `placement.region_cap=80`, draining 14 of the 50 nodes outside the
largest region left 24 to 28 pieces there, and the loss of that region made 20 of 20 objects unreadable.

**Cause.** Only uploads had the limit of 45 pieces in a region. Other selections followed the regions' shares.

**Fix.** Repair and exits fill the other regions first, and exceed 45 only if those have no room. So they find as many targets as before. A segment that already has over 51
pieces in one region keeps the shares: it cannot survive that region, and would only fill the small ones, without which uploads are refused.

**Not covered.** No repair starts for this rule alone, so lost pieces outside the region are replaced only below a health of 60. A move for vetting ignores the limit, for at most 4 pieces.

**Tests.** `TestRepairAndExitsKeepTheUploadLimitOfADominantRegion` and [random fleets](placement-random-fleets.md) fail without the fix. The same drain now leaves 35 pieces outside, and every object readable.

**Cost.** The small regions keep 35 pieces of each segment, also in their repair reserve.

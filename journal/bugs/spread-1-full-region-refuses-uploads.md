# spread-1: with three regions, a full one refused every upload

**Found by** a model that tested the product. With 120 nodes in three regions and one of those full, 20 of 20 uploads failed. Stopping the full nodes restored them.
After the loss of a region, uploads also failed until its nodes were offline.

**Cause.** The region cap of 27 counts full nodes. Two regions then hold 27 pieces each, but an upload needs 29 outside the largest. That rule had no waiver of the cap.

**Fix.** Such an upload exceeds the region cap until 35 pieces are outside its largest region. Shards keep those pieces from feature version 3. The replacements of failed puts
do the same before they try a region in which no put has succeeded.

**Sibling.** With four regions, one of them full, an owner in two others reached its cap in the largest, and 16 to 20 of 40 uploads were refused at random. The same fix accepts all 40.
Those segments have a health of 47 to 52, and wait for targets, because [full nodes raise no owner cap](caps-1-full-nodes-remove-owner-cap.md).

**Rejected.** Raising the cap. A segment could then reach a health of 60 with fewer than 29 pieces outside one region, or outside two of seven.

**Tests.** `TestUploadExceedsTheRegionCapToSurviveItsLargestRegion` fails without the fix. `TestUploadMustSurviveItsLargestRegion` had required this refusal. It now uses a fleet
with 28 targets outside the largest region. [Random fleets](placement-random-fleets.md) require the upload, and allow its excess pieces. On processes, 20 of 20 uploads succeeded beside the full region.

**Not covered.** An upload whose first targets have just 29 pieces outside the largest region fails if those nodes are dead. After the loss of a region, that
refused 1 of the 7 uploads before its nodes were offline, against 7 of 7.

**Cost.** The extra pieces add no health: a segment in two of three regions has 70 pieces and a health of 54.

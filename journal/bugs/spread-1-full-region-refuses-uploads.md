# spread-1: with three regions, a full one refused every upload

**Found by** a model that tested the product. With 120 nodes in three regions and one of those full, 20 of 20 uploads failed. Stopping the full nodes restored them.
After the loss of a region, uploads also failed until its nodes were offline.

**Cause.** The region cap of 27 counts full nodes. Two regions then hold 27 pieces each, but an upload needs 29 outside the largest. That rule had no waiver of the cap.

**Fix.** Such an upload exceeds the region cap until 35 pieces are outside its largest region. Shards keep those pieces from feature version 3. The replacements of failed puts
do the same before they try a region in which no put has succeeded.

**Sibling.** The same fix ends the refusals of [spread-5](spread-5-full-region-leaves-uploads-injured.md).

**Rejected.** Raising the cap. A segment could then reach a health of 60 with fewer than 29 pieces outside one region, or outside two of seven.

**Tests.** `TestUploadExceedsTheRegionCapToSurviveItsLargestRegion` fails without the fix. `TestUploadMustSurviveItsLargestRegion` had required this refusal. It now uses a fleet
with 28 targets outside the largest region. [Random fleets](placement-random-fleets.md) require the upload, and allow its excess pieces. On processes, 20 of 20 uploads succeeded beside the full region.

**Open.** An upload whose first targets have just 29 pieces outside the largest region fails if some of those nodes are dead. After the loss of a region, that
refused 1 of the 7 uploads before its nodes were offline, against 7 of 7. The targets were then 27, 27 and 2, and an uploader replaces only its failed puts, which gives 28 and 28.
No fix was tried. Spare targets beyond the cap would be stored and discarded in every such fleet, and further piece numbers would change the uploader's quorum.
`TestUploadReplacesItsLastTargetsInALostRegion` is an expected failure.

**Cost.** The extra pieces add no health: a segment in two of three regions has 70 pieces and a health of 54.

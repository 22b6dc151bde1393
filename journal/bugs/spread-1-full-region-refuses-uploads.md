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

**Regression of the first fix.** The quorum of an upload omitted its unvetted targets beyond the region cap, so a commit at the quorum could be refused for under 29 vetted pieces.
`TestLaterSelectionsWeakenNoUploadInUnevenFleets` found that in 6 of 50,000 seeds. It was not repeated on processes. The quorum now counts them.

**Remainder.** After the loss of a region, 1 of 7 uploads still failed before its nodes were offline, against 7 of 7. The targets were 27, 27 and 2, and an uploader replaces only
its failed puts, which gives 28 and 28. The same holds for four regions, of which one is full and one is lost.
`TestUploadReplacesItsLastTargetsInALostRegion` and `TestUploadReplacesItsTargetsInALostRegionBesideAFullOne` were expected failures. The [survival model](../survival-model.md)
closed it: the planner aims at 35 pieces outside the largest region, and every failed put gets a replacement.

**Undone attempt.** An upload with 56 or 57 targets got spare ones beyond the region cap, up to 58. With the last 2 targets of a region killed, 20 of 20 uploads then succeeded,
against 0 of 20. But it caused [reselection-1](reselection-1-spare-targets-prevent-replacements.md).

**Cost.** The extra pieces add no health: a segment in two of three regions has 70 pieces and a health of 54.

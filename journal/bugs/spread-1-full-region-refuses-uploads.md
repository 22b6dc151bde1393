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

**Second fix.** After the loss of a region, 1 of 7 uploads still failed before its nodes were offline. The targets were 27, 27 and 2, and an uploader replaces only its failed puts,
which gives 28 and 28. An upload with 56 or 57 targets and under 35 outside its largest region now gets spare ones beyond the region cap, up to 58. A commit keeps them only if it needs them.
`TestUploadReplacesItsLastTargetsInALostRegion` fails without that. On 120 node processes whose third region had 2 targets, both killed, 20 of 20 uploads succeeded, against 0 of 20.
They were readable after the loss of a second region.

**Regression of the first fix.** The quorum of an upload omitted its unvetted targets beyond the region cap, so a commit at the quorum could be refused for under 29 vetted pieces.
`TestLaterSelectionsWeakenNoUploadInUnevenFleets` found that in 6 of 50,000 seeds. It was not repeated on processes. The quorum now counts them.

**Open.** Under a lower cap, an upload can need more spare targets: up to 9 with four regions, of which one is full and one is lost. It fails until the lost nodes are contained or offline.
The limit is 2, because a fleet with full regions would store and discard them in every upload. `TestUploadReplacesItsTargetsInALostRegionBesideAFullOne` is an expected failure.

**Cost.** The extra pieces add no health: a segment in two of three regions has 58 to 70 pieces and a health of 54. An unneeded spare piece stays on its node until garbage collection.

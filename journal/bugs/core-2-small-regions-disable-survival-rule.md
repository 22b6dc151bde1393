# core-2: with many small regions, acknowledged uploads were lost with the largest one

**Found by** a model that tested the product. With 84 nodes in one region and 4 in each of nine others, its loss destroyed 20 of 20 objects.

**Cause.** The survival rule counted only regions of at least 5 nodes, and the region cap rose to 80 because 40 could not fill a segment.

**Fix.** The rule counts every region with a healthy node, and the cap stays at 40 if the rule can then be met. The rule needs 35 nodes
outside the largest region in a fleet of any size, and an upload gives that region at most 45 pieces. As everywhere in placement, the nodes of one subnet count
as one; otherwise one machine could stop all uploads.

**Failed attempt.** The first fix kept the condition of 15% of the nodes outside the largest region, and added it to the manual.

**Test.** `TestUploadSurvivesALargeRegionBesideManySmallOnes` fails without either part of the fix.

**Cost.** With at least 15% outside, stored pieces beyond 40 in one region stop counting as healthy, which can start repair. With fewer, health is unchanged,
but those nodes get 35 pieces of every upload, and uploads are refused when they are full. The owner cap refused them too, until the second fix of
[fleet-4](fleet-4-new-nodes-lower-owner-cap-and-block-uploads.md).

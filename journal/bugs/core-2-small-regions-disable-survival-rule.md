# core-2: with many small regions, acknowledged uploads were lost with the largest one

**Found by** a model that tested the product. With 84 nodes in one region and 4 in each of nine others, its loss destroyed 20 of 20 objects.

**Cause.** The survival rule counted only regions of at least 5 nodes, and the region cap rose to 80 because 40 could not fill a segment.

**Fix.** The rule counts every region with a healthy node, and the cap stays at 40 if the rule can then be met. Above 240 nodes it needs 15% of the
fleet outside the largest region, which the manual states: fewer nodes would each get over three times the mean load.

**Test.** `TestUploadSurvivesALargeRegionBesideManySmallOnes` fails without the fix.

**Cost.** In such a fleet, stored pieces beyond 40 in one region stop counting as healthy, which can start repair.

# reselection-1: spare targets made two failed nodes refuse most uploads

**Found by** a model that tested an attempt to fix [spread-1](spread-1-full-region-refuses-uploads.md). The third of three regions had 2 nodes with space.
With one node of another region killed and one paused, 52 of 80 uploads failed, against none before.

**Cause.** After the first failed put, the spare target filled the region's cap, so the uploader got no replacement. It then asked for none after the second.

**Fix.** The spare targets are removed. The failure of two nodes is more common than that of a region.

**Cost.** That case of spread-1 is open.

**Test.** `TestUploadThatSurvivesItsLargestRegionHasNoTargetBeyondTheCap`.

**Since the [survival model](../survival-model.md).** Uploads have spare targets again, and each failed put gets a replacement (`TestUploadWithTargetsBeyondTheCapReplacesEachFailedPut`).

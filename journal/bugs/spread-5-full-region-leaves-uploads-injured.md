# spread-5: beside a full region, uploads stay injured

**Found by** a model that tested the product. Of four regions one was full, and one owner had most nodes of two others. 16 to 20 of 40 uploads were refused at random.
Since the fix of [spread-1](spread-1-full-region-refuses-uploads.md) all are accepted, but with a health of 47 to 52. Those below 52 wait for targets, although a placement of 59 pieces within the caps exists.

**Cause.** The selection spends the owner's cap in a region where other owners have room, so the region that needs this owner stays nearly empty. Repair moves no healthy piece.

**Open.** Raising the owner cap for full nodes was tried before, and [lost objects](caps-1-full-nodes-remove-owner-cap.md). A selection that matches owners to regions was not tried.

**Test.** `TestUploadBesideAFullRegionReachesTheRepairThreshold` is an expected failure.

# spread-5: beside a full region, uploads stayed injured

**Found by** a model that tested the product. Of four regions one was full, and one owner had most nodes of two others. 16 to 20 of 40 uploads were refused at random.
After the fix of [spread-1](spread-1-full-region-refuses-uploads.md) all were accepted, but with a health of 45 to 53. Those below 52 waited for targets, although a placement of 59 pieces within the caps exists.

**Cause.** The selection spends the owner's cap in a region where other owners have room, so the region that needs this owner stays nearly empty. Repair moves no healthy piece.

**Fix.** If an accepted selection has a health below 60 and an owner at its cap, a second one takes such owners last, among the vetted and among the unvetted nodes.
It is used only if it has a higher health, and no fewer pieces in total, on vetted nodes, outside its largest region and outside its largest owner. No cap changes,
and no refused upload becomes accepted. It applies from feature version 3.

**Rejected.** Raising the owner cap for full nodes [lost objects](caps-1-full-nodes-remove-owner-cap.md).

**Tests.** `TestUploadBesideAFullRegionReachesTheRepairThreshold` fails without the fix. `TestLaterSelectionsWeakenNoUploadInUnevenFleets` compares each upload with its first selection,
and passed 50,000 seeds. On 150 node processes, 40 of 40 uploads had a health of 59, and were readable without the largest region. Without the fix, 35 waited for targets.

**Remainder.** The second selection is no maximum matching. Of 17,562 uploads in those random fleets with distinct subnets, 151 were below 52 although a maximum flow within the caps reaches it, and 70 still are.
In 21 of those the second selection reached 52, but had fewer pieces by another count. Vetted nodes also still go first, so an owner spends its cap where the others are unvetted.
`TestUploadBesideAFullRegionReachesTheRepairThresholdOnUnvettedNodes` was an expected failure. The [survival model](../survival-model.md) closed it:
its planner exchanges targets, also in repairs and replacements, and there is no second selection.

**Cost.** Such an upload is selected twice. The owner's nodes in the shared region get few pieces or none, so the other nodes there fill sooner.

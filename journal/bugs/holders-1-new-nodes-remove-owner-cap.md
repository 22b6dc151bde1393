# holders-1: beside full nodes, a few new ones let uploads depend on one owner

**Found by** a model that tested the fix of [caps-1](caps-1-full-nodes-remove-owner-cap.md). With 19 of 20 vetted owners full and 30 new nodes in one region, uploads put 40 of 48 pieces on the last
owner, and 5 of 5 objects were lost with it. Release 7556186 refused them.

**Cause.** At an owner cap of 6, the minimum of 35 pieces implies 29 outside any owner. Nothing kept that once the cap rose for the vetted nodes, or an upload exceeded it for them.

**Fix.** A commit counts its largest owner's pieces only up to the owner cap of 7556186, which full nodes do not change. Shards apply that from feature version 3. If a selection has fewer than 6 spare puts
under that rule, a second one takes its first 41 nodes under that cap. The caps, and so the health of stored segments, are unchanged.

**Failed attempt.** Counting every owner's pieces only up to that cap refused uploads in 5 of 4,000 [random fleets](placement-random-fleets.md) that had room. Limiting the largest owner
to about 45 pieces, instead of the second selection, refused them in 14 of 40,000.

**Tests.** `TestNewNodesDoNotLetAnUploadDependOnTheLastVettedOwner` and `TestCommitIsRefusedIfItDependsOnTheOwnerOfItsVettedPieces` fail without the fix. The original scenario now refuses the uploads.

**Cost.** An upload that gives one owner 40 pieces instead of 6 waits for 69 receipts. One of 50,000 random fleets refuses uploads although no node is full.
No selection can avoid that: one owner has all vetted nodes, which are in the largest region, and all nodes outside it. So the two survival rules give that owner 58 pieces,
of which 12 count, and the other 22 slots make 34. 
**Closed** by the [survival model](../survival-model.md). An upload need not survive an owner without which it can survive neither its region nor its unvetted nodes.
`TestUploadSucceedsIfOneOwnerHasTheVettedNodesAndTheSmallRegions` was an expected failure and now passes. The original scenario is accepted too, with 30 pieces outside the owner.

# statements-2: a reverted `gc.interval` kept purged data in a quota

A model that tested the product found it. Objects that were deleted under an interval of 365 d filled their account's quota after
the interval was restored and the nodes had purged them.

**Cause.** A trash row's expiry was fixed at the deletion.

**Fix.** From feature version 3, a shard that learns of a lower `gc.interval` plus `gc.trash_retention` moves each later expiry
to that of a deletion at that time.

**Test.** `TestLowerTrashLifetimeAppliesToExistingTrash`.

**Cost.** That entry reads the shard's trash rows, about nine for each account with deletions. A higher value extends no row.

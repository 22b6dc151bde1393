# procedure-3: after an override had lost a node's join, reconciliation never succeeded

**Found by** a model testing the product.

**Effect.** Audits stayed paused, and garbage collection failed in the shards that had the node's slots.

**Cause.** Reconciliation asked the control group to record an alias that it lacks, and a filter pass refused that alias.

**Fix.** `--mark-unread` marks such slots lost without recording the node, which rejoins unlisted under another alias. A pass skips a lost slot of an unknown alias. `delete-lost` and `lost-uploads` do not count it, since they need `--ignore-unknown-nodes`.

**Test.** `TestUnreadNodeWhoseJoinIsLostIsNotRecorded`, `TestMarkedSlotOfANodeWhoseJoinIsLostDoesNotRemain` and `TestLostSlotOfANodeWhoseJoinIsLostStopsNoFilter`.

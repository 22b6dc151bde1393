# upgrades-5: an override that no node followed stopped a restored cluster

**Found by** a model testing the product. A cut-off old coordinator was overridden after the unlock of a restore. When the partition ended, the restored coordinator stopped for good.

**Cause.** The override had the later wall time, and so the higher incarnation.

**Fix.** Until an override is confirmed or unlocked, its coordinators also state the last incarnation of their history that was. An unlocked cluster with another cluster ID and a higher incarnation than that stops them, and ignores theirs.
Adding a large step to each restore's incarnation was rejected: the restore of an earlier backup would then often need `--after-incarnation`.

**Limit,** by reasoning. A node whose heartbeat reaches such a coordinator in the second before it stops follows the override, and then refuses the restored cluster.

**Test.** `TestUnconfirmedOverrideYieldsToAnUnlockedRestore`.

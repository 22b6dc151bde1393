# upgrades-5: an override that no node followed stopped a restored cluster

**Found by** a model testing the product. A cut-off old coordinator was overridden after the unlock of a restore. When the partition ended, the restored coordinator stopped for good.

**Cause.** The override had the later wall time, and so the higher incarnation.

**Fix.** Until an override is confirmed or unlocked, its coordinators also state the last incarnation of their history that was. An unlocked cluster with another cluster ID and a higher incarnation than that stops them, and ignores theirs.
Adding a large step to each restore's incarnation was rejected: the restore of an earlier backup would then often need `--after-incarnation`.

**What remains.** A node, gateway or worker that reaches such a coordinator before it stops follows the override, and then refuses the restored cluster. The override stays locked, so no write is lost.
`TestNodeOfARestoredClusterIgnoresAnUnconfirmedOverride` is the expected failure. It was not reproduced on separate processes, and none of these was built:

| Option | Result, by reasoning |
|---|---|
| The override refuses a node with an incarnation that it does not know | Also refuses the nodes of an earlier override, which a second one must take over |
| The restored cluster raises its incarnation above the override's | It could pass that of a later restore, and take the nodes of the live history |
| Every reply and heartbeat also has the cluster ID and whether it is unlocked | Sound, but changes the order of histories in every program and in the nodes' files |

**Test.** `TestUnconfirmedOverrideYieldsToAnUnlockedRestore`.

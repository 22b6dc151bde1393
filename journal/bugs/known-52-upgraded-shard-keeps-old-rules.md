# known-52: an upgraded shard kept its old placement rules and had no trash quota

**Found by** a model that read the code.

**Cause.** A shard gets its rules with each fleet epoch, and an upgrade starts none. In a fleet without changes they stayed indefinitely.

**Fix.** Once a shard has the latest feature version, each leader compares the stored rules with its own, and replaces them within the epoch.
That costs one read per term.

**Unchanged.** The other parts of this limit end with the upgrade: an exit that waits for feature version 2, and the apply deadline, which programs of
a299222 neither send nor apply.

**Test.** `TestUpgradedShardGetsItsRulesWithoutANewEpoch` fails without the fix. On separate processes, a cluster of 7556186 with 80 full vetted nodes and 40 new ones
was upgraded. Without the fix, no piece moved for vetting in 60 s, and uploads stayed refused. With it, 40 moved and uploads succeeded. Two upgrades from a299222
did not reproduce the missing trash quota, probably because a fleet epoch followed.

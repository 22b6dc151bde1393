# known-52: an upgraded shard kept its old placement rules and had no trash quota

**Found by** a model that read the code.

**Cause.** A shard gets its rules with each fleet epoch, and an upgrade starts none. In a fleet without changes they stayed indefinitely.

**Fix.** Once a shard has the latest feature version, each leader compares the stored rules with its own, and replaces them within the epoch.
That costs one read per term.

**Unchanged.** The other parts of this limit end with the upgrade: an exit that waits for feature version 2, and the apply deadline, which programs of
a299222 neither send nor apply.

**Test.** `TestUpgradedShardGetsItsRulesWithoutANewEpoch`.
On separate processes, after a rolling upgrade from a299222, 10 deleted objects counted as 200,000 bytes of trash. So did they after an upgrade
to 7556186, so that run did not reproduce the bug, and only the test shows the effect of the fix.

# known-5: a crash during an override lost the advance of shard time

**Found by** a model that tested the product. A kill within a second of the forced configuration let 12 of 12 earlier tickets commit.

**Cause.** The configuration was durable, and the new time was in memory until the first leader's tick.

**Fix.** An entry with the new time precedes the configuration in the same write, so every leader of the epoch has it; see [operator-5](operator-5-excluded-coordinator-overwrites-override.md).
That entry also sets the program's feature version. It has no cost of its own.

**Test.** `TestCrashAfterOverrideKeepsItsTime`, which fails on the previous code. The simulation also checks the time at each election after an override.

# procedure-4: an earlier program restored a newer backup without its safeguards

**Found by** a model testing the product.

**Effect.** After a restore by v0.3.0, lifecycle rules were not paused, and a removed rule deleted 10 of 10 objects.

**Cause.** The program that restores amends the state, and no release checked the backup's feature version.

**Fix.** From feature version 5 on, the control state has a stored override that names its version. It is no setting, and no view shows it. Every release refuses to restore a state with an unknown one. A new format of dumps would also have stopped the running backups of v0.4.0. Nothing can make v0.3.0 refuse a backup of version 4 that exists already.

**Test.** `TestEarlierProgramTakesButDoesNotRestoreANewerBackup`.

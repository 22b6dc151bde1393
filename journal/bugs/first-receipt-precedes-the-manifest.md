# A new node that crashed after its first receipt could not rejoin after a restore

**Found by** one failure of `TestNodeThatTheBackupLacksIsReconciledWheneverItRejoins` on a loaded machine: the node never rejoined. That test discarded the node's output,
so this cause is from reading the code. A port that another cluster took would have had the same effect.

**Cause.** The first accepted heartbeat both admits puts and starts the save of the store's manifest. After a kill between the two, the store has pieces and no
manifest. If the cluster does not know the node, it stops with `ErrUnknownPieces`.

**Fix.** A put to a store without a manifest saves it first.

**Test.** `TestNewNodeConfirmsNoPieceBeforeItsManifestIsDurable` fails without the fix.

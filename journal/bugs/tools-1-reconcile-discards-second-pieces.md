# tools-1: reconciliation left objects unrecoverable although online nodes held 52 distinct pieces

**Found by** a model that tested the operator's tools.

**How it showed.** After a backup, 26 nodes were replaced by repair, returned, and received other pieces of the same segments. After the restore
nothing was adopted, and every segment had 26 pieces.

**Cause.** The choice was greedy. The returned nodes still had the listed pieces in their trash, so their newer pieces and the copies of their
listed ones were both skipped.

**Fix.** A maximum matching of nodes to piece numbers, by augmenting paths from the listed pieces. Each path is proposed from its free end, so
no adoption lowers the number of verified pieces, whichever others the shard refuses. A node with a refused adoption stays unlisted.

The same change lets a later run clear the lost flags that `--mark-unread` has set. A node with an unread piece stays unlisted, and once it
answers, its lost slots are verified like offers. That is one share each, so a piece of such a node that was marked for damage in another stripe
is listed again until it is next read. A run while audits are on reports the counts of the metadata instead of zeros.

A record has one slot for each node, so a segment stayed unrecoverable if fewer than 29 nodes held its 29 pieces (K8). While garbage collection is paused, the run now copies such second pieces
to nodes without one, and adopts the copies. It ignores the placement rules, as every adoption does.

**Cost.** A run while audits are on scans the metadata twice.

**Tests.** `TestAdoptionsMoveHoldersToTheirSecondPieces`, `TestSecondPiecesAreCopiedIfOnlyTheyMakeASegmentRecoverable`,
`TestSegmentWhosePiecesAreOnTooFewNodesIsReadableAfterAReconciliation` and `TestReturnedNodeOffersThePiecesThatWereMarkedUnread`.

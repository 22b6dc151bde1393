# reconciliation-3: `--mark-unread` marked the pieces of a listed node permanently

**Found by** a model that tested recovery. 16 nodes went offline between two runs of `reconcile`, and the second marked their pieces.

**Cause.** Only unlisted nodes offer their marked pieces again, and nothing made a listed node unlisted. A second recovery also forgot that marks could exist.

**Fix.** Before it marks such pieces, the command commits `RecordUnreadNodes`. Those nodes are unlisted, so they get no filter, and the
incarnation record names them across recoveries until a run has listed them.

**Cost.** One command and one field at feature version 3.

**Tests.** `TestMarkingUnreadPiecesMakesAListedNodeUnlisted`, on separate processes, and `TestUnreadNodeIsRecordedAcrossIncarnationsUntilItIsListed`.

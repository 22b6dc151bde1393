# piecestore-6: a read error at the start makes a node deny intact pieces

A model that tested the product found it. After 2 s of `EIO` at its start, a node ran with 0 of 200 pieces, answered "not found" and was suspended.

**Cause.** The scan took unreadable pages for zeros, and the completeness check counted such a log as whole. It also ignored records that were missing before a log's last one.

**Fix.** A start refuses a store with over 1% of unreadable bytes, or of pieces that are missing within logs. The manifest records the loss that a start or `adopt` has accepted.
With a smaller loss, which is 160 logs of a 4 TB store, an absent piece is a read error and not "not found", and the log is scanned again once one of its pages is readable.
The ID file's pieces are still reported, and after an hour an absent piece is "not found" again, so a permanently bad sector ends as before.

**What failed.** The first version counted every unreadable byte. In operations-1 the pages of a failed, unconfirmed write were unreadable, and the node refused a complete
store. Beyond the inventory's size, only the ID file's rows count.

**Test.** `TestReadErrorsAtAnyStepOfOpenHideNoPiece`, `TestStoreWithLargeLossWithinItsLogsIsRefusedUntilAccepted`, `TestPermanentlyUnreadablePageEndsAsReportedLoss`
and `TestUnreadableUnconfirmedWriteDoesNotPreventTheStart`.

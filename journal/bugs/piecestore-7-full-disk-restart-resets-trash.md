# piecestore-7: on a full disk, each restart starts the trash retention again

A model that tested the product found it. A node that restarted more often than `gc.trash_retention` freed nothing.

**Cause.** Only the compaction of a log released the reserve file, so the trash file could not be written.

**Fix.** A failed write of a trash file requests maintenance, which releases the reserve for it.

**Test.** `TestFullDiskReleasesTheReserveForTheTrashFile`.

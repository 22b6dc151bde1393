# resume-1: a restart loses stored pieces whose commit waits (open)

**Found by** a model that tested [the checkpoints](K6-restart-discards-rebuilt-pieces.md). A shard stopped answering after it had leased a segment at a health of 33. The worker stored the pieces
and restarted, six holders failed, and the object was unreadable.

**Cause.** A piece ends with its receipt, so it gets no checkpoint, and receipts exist only in memory.

**Not attempted.** Keeping an urgent segment's pieces until their commit changes the delivery's accounting of memory. Checkpoints of the receipts would be smaller, but expire with the commit deadline.

**Test.** `TestStoredPiecesWithoutACommitOutlastARestartOfTheirWorker` is the expected failure.

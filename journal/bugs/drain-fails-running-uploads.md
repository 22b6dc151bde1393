# A drain made running uploads fail at their completion

**Symptom.** After an operator had drained most holders of a running multipart upload, its completion failed with "too few pieces", although no piece was lost.
A single PUT of several segments failed the same way, and had to be sent again in full.

**Cause.** A completion checks that each segment still has 35 pieces, and counted only healthy nodes. An exiting node is not healthy, so that repair replaces its
pieces. That says nothing about their durability.

**Fix.** From feature version 4, the check counts the retrievable pieces, which include those on exiting nodes. Such a node is still audited and serves reads. It
becomes exited only after scans have found none of its slots, and those scans include unfinished uploads. So an acknowledged object still survives any 6 holders.
An exiting node that is also offline, suspended or unserving does not count.

**Rejected.**

- *Wait in the completion until repair has moved enough pieces.* A drain can take days, and repair may be paused.
- *Also accept new receipts from exiting nodes.* The exit relies on no slot being added after the scan, so every exit would have to outlast the longest ticket.

**A segment in transfer** still loses the receipts of drained nodes, and the shard rejects it if fewer than 35 remain. The uploader no longer has its bytes, because it frees
each piece at its receipt. So it asks for get orders (`GetRejectedSegment`), reads the segment back from those nodes, and stores it again with a new ticket, at most twice.
That also covers targets that were contained or suspended meanwhile, if they still answer. The coordinator gives the orders only once the shard has stored the rejection, which
proves that the first ticket can never commit. Keeping each segment's plaintext until its commit would instead cost every upload that memory.

**Tests.** `TestUploadsFinishWhileTheirHoldersAreDrained` runs both kinds of upload on separate processes, and `TestUploadIsStoredAgainIfItsTargetsAreDrainedBeforeItsCommit` a
segment in transfer. All fail without their fix. `TestCompletionCountsAnExitingHolderOnlyWhileItServes` covers the other node states, and
`TestOnlyASegmentWithAStoredRejectionCanBeReadBack` the condition of the orders.

# refill-1: a piece that repair has sent without a commit clears an audit failure

A model that reviewed the tests found it: `TestWipedNodeIsDisqualifiedAlthoughRepairRefillsIt` failed once under load, with a wiped node's last failure cleared.

**Cause.** In a fleet without spare nodes, repair stores a lost piece on its holder again. Audits recognised that only by the slot's new generation. If the node was
suspended between the write and the commit, the shard rejected the replacement, and the node proved the piece in the generation that had failed. A node could
cause the same by withholding its receipt. A delay of 400 ms in each repair commit made the test fail in 2 of 4 runs.

**Fix.** The shard stores the fact: from feature version 5, a lost slot whose holder receives the piece gets a new generation, and stays lost. Only the lower half of the
generations is used for it, so a node that refuses every write cannot exhaust them.

The first fix reported the write afterwards, so a worker that crashed in between reported nothing. Now the worker commits the new generation first, and starts the write
after the reply. Marking at the lease was rejected: most leases find another target, and an honest node whose disk returns could then not clear its failure.

**Tests.** `TestLostSlotChangesGenerationOnceItsHolderWasSentThePiece`, and `TestLostSlotChangesGenerationBeforeItsHolderIsSentThePiece` for the crash.

**Cost.** Such a write waits for one more commit. Other writes make the same one comparison as before.

**Remaining.** A worker of v0.4.0 reports only the writes that have a receipt, and only afterwards.

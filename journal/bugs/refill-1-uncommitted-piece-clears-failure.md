# refill-1: a piece that repair has sent without a commit clears an audit failure

A model that reviewed the tests found it: `TestWipedNodeIsDisqualifiedAlthoughRepairRefillsIt` failed once under load, with a wiped node's last failure cleared.

**Cause.** In a fleet without spare nodes, repair stores a lost piece on its holder again. Audits recognised that only by the slot's new generation. If the node was
suspended between the write and the commit, the shard rejected the replacement, and the node proved the piece in the generation that had failed. A node could
cause the same by withholding its receipt. A delay of 400 ms in each repair commit made the test fail in 2 of 4 runs.

**Fix.** The shard stores the fact: from feature version 5, a lost slot whose holder was sent the piece gets a new generation, and stays lost. The coordinator derives that from
each such replacement, and the worker reports the writes without a receipt. Only the lower half of the generations is used for it, so a node that refuses every write cannot exhaust them.

**Test.** `TestLostSlotChangesGenerationOnceItsHolderWasSentThePiece`.

**Remaining.** A worker that crashes between such a write and its next commit reports nothing. The node cannot cause that, and must still pass its sample.

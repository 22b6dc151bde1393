# known-b: repair makes a cheater pass the challenge for its corrupt piece

A model that tested the product found it. Repair found about 65 corrupt pieces on 4 nodes, of which 3 stayed online.

**Cause.** Without a spare node, the job that found a loss stored the piece on the same holder before it reported the loss.

**Fix.** That job leaves the holder out. The loss is reported while the segment is still leased, and a holder whose slot was not replaced is
contained until it answers.

**Test.** `TestWrongRangeIsReportedBeforeItsPieceIsStoredAgain` and `TestHolderOfAnUnreplacedLostPieceIsContainedUntilItAnswers`.

**Cost.** Storing a piece on its holder again takes a second job, which waits for more targets unless the segment is urgent. The reply to
such a commit waits up to 2 s for the control group.

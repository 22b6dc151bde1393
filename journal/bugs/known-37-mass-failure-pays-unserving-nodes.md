# known-37: a mass failure restores the pay and the health of unserving nodes

The journal listed it as open, and a model reproduced it with 5 unpaid nodes and 28 others that began to fail.

**Cause.** `PayProtected` was also given to earlier verdicts, and a served piece of any size ended such a verdict.

**Fix.** An earlier verdict stands. Only a piece as large as the refused ones, or of 64 KiB, ends a verdict early.

**Test.** `TestMassFailureDoesNotRestoreThePayOfAnUnservingNode` and `TestOnlyAPieceOfTheRefusedSizeEndsAVerdictOfAMassFailure`.

**Cost.** A node that is found before the majority with which it fails is unpaid until it recovers.

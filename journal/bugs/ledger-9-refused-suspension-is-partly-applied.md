# ledger-9: a suspension said "nothing was changed" after suspending 8 of 10 nodes

**Found by** a model that tested the fix of [known-33](known-33-concurrent-changes-skip-confirmation.md).

**Cause.** The command makes one call per node. A concurrent change stopped it halfway, and the second review refused it without knowing of the first.

**Fix.** A command that has changed a node is not reviewed again. It fails with the number of changed nodes.

**Test.** `TestOnlyASuspensionWithoutEffectIsReviewedAgain` fails without the fix. **Cost:** the operator repeats such a command.

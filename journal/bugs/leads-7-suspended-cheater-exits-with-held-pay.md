# leads-7: a suspension shelters a node from audits

A model that tested the product found it. A node failed 6 audits on purpose, kept only those 6 of 300 pieces, and exited with its held pay.

**Cause.** A suspended node got no challenges, and the losses that repair found on it were discarded. A recheck also subtracted the weight
of failures that passes had already canceled.

**Fix.** A suspended node is audited at the minimum rate, and its exit audit and repair's findings count. Of its later failures a uniform
sample is kept, and the others leave its score, so a node that restores its disk is still reinstated. A recheck subtracts only the weight
that remains of a failure.

**Test.** `TestSuspendedNodeThatKeepsOnlyItsFailedPiecesIsDisqualified`, `TestNodeThatRestoresItsPiecesAfterManyFailuresIsReinstated` and
`TestRecheckOfCanceledFailuresDoesNotOffsetLaterOnes`.

**Cost.** It needs feature version 3. Failed pieces beyond the 64 that are kept stay marked lost after a reinstatement.

**Sibling.** [The limit of 32 pending challenges](audit-limit-shelters-exiting-node.md) had the same effect.

**Replaced.** The [sealed sample](../sealed-sample.md) has replaced this fix and the tests of its mechanism.
`TestSuspendedNodeThatKeepsOnlyItsFailedPiecesIsDisqualified` has the scenario.

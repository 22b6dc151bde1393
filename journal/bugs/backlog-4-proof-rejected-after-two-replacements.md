# backlog-4: a valid proof counts as `not_found` after two replacements of its slot

A model that tested the product found it. An exiting node's disk hung, and its pieces moved to a node that then exited too. The first
node was disqualified with every piece intact.

**Cause.** A piece that repair has stored on the node again must not clear a failure. After two replacements the slot does not show who
received the first, so the proof was rejected.

**First fix.** No commit places a piece on a suspended or exiting node. So the proof counts if the node has been in that state since the failure.
For earlier failures, the control leader reads the slots about a second after the suspension or exit starts, and replicates which had not
been stored again. A slot that names the node in a later generation is still rejected.

**Cost.** One read of the failed slots and one log entry per suspension or exit. That part needs feature version 3. A shard that has not yet
learned of the suspension can commit a piece on the node after that read. Once it is replaced again, its proof counts, like that of a
repair that was never committed.

**Second fix.** If both replacements followed the failure and preceded any suspension, the proof was still rejected. Now it is rejected only if the slot
names the node in a later generation, at the proof or when the [sealed sample](../sealed-sample.md) is stored. A node that repair has refilled and then
relieved of a piece can therefore clear that failure, but the sample still measures its loss.

**Tests.** `TestEligibleNodeWithdrawsTimeoutOfARepeatedlyReplacedSlot`, `TestRecheckOfRepeatedlyReplacedSlots` and
`TestProofsOfRepeatedlyReplacedSlotsDoNotConcealALoss`.

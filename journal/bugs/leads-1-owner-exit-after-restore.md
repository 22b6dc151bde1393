# leads-1: an exit between a restore and its reconciliation completed at once, and objects were lost

**Found by** a model that tested the product. Eighteen nodes with the only rebuilt pieces were told to delete their data, and 10 of 10 objects were lost.

**Cause.** An exit completed when no report named the node, and restored metadata lacks the pieces that were rebuilt after the backup. Adoption
refused the pieces of exiting nodes.

**Fix.** An exit needs three things.

- The node has been reconciled. The monitor checks that, and from feature version 3 so does the state machine.
- Every shard states that no slot names the node. A report that does not mention it is no evidence.
- Each of those scans started after the monitor saw the node reconciled, because adoption adds slots after the exit's fence.

From feature version 3, adoption accepts the pieces of an exiting node that has not been listed. Before that version it fails, so that the node
is not recorded as reconciled.

**Tests.** `TestNodeExitsOnlyWhenNothingBlocksIt`, `TestUnlistedNodeDoesNotExit` and `TestAdoptionChangesOnlyTheSlotThatItsProposerRead` fail without the fix.

**Cost.** After a change of the control leader, exits wait for one more scan of each shard. During an upgrade they wait while a coordinator of an
earlier release leads a shard.

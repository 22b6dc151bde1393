# operator-3: `delete-lost` deleted readable objects after `reconcile --mark-unread`

**Found by** a model that tested the product. It deleted 37 of 40 objects of which every piece was intact and online.

**Cause.** Loss was decided from flags. A slot's lost flag can be set without a read, a disqualified node still serves, and restored slots are incomplete.

**Fix.** `control.LossAssessor` counts every piece unless there is positive evidence against it:

- Its node is offline, and has exited or was retired by an operator in this outage. A return or a reinstatement ends a retirement.
- The command has just found the piece missing or corrupt, and the metadata agrees. Without that rule, objects on wiped nodes could never be deleted,
  because an online node cannot be retired.

Each node that awaits reconciliation counts as a piece of every segment. `lost-uploads --abort` uses the same count without the read; other
unfinished uploads expire by themselves.

**Not covered.** A node that joined after the backup and has not returned since is unknown to the restored cluster.

**Tests.** `control/permanent_loss_test.go` has the rules. `TestUnrecoverableUnfinishedUploadIsNamedAndAborted` fails without the fix, and
`TestObjectIsDeletedAsLostOnceItsHoldersAnswerWithoutItsPieces` shows that real losses can still be deleted.
`TestPiecesThatWereMarkedUnreadCountAgainWhenTheirNodesReturn` runs the original scenario, with the counts of a reconciliation while audits run.
`TestAdoptionNamesTheHoldersThatTheShardRefused` and `TestNodeWithARefusedAdoptionStaysUnlisted` cover refused adoptions. Each fails without its part of the fix.

After a restore, the command refuses everything without `--ignore-unknown-nodes`. The scenarios of operator-3, operator-7 and leases-3 also delete nothing with it.

**Cost.** A node's record has a new field from feature version 3. Nodes that were retired before must be retired again for `delete-lost`.

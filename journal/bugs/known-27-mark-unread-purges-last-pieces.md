# known-27: `reconcile --mark-unread` made nodes of a299222 purge the last pieces of objects

**Found by** a model that tested the documented limits.

**How it showed.** Repair had moved pieces to 14 such nodes in a history that an override then lost. The operator needed `--mark-unread` for
12 dead nodes. The old nodes collected the unlisted pieces, and all 20 objects were lost.

**Cause.** The flag also recorded every node that cannot list its pieces as listed. So did any run in which every segment had 29 readable
pieces, which leaves no redundancy.

**Fix.** Both exceptions are removed. Only a complete listing admits a node to garbage collection.

**Cost.** After a restore or an override, a node of a299222 frees no space until it is upgraded and reconciled, and the alert
`reconciliation_pending` lasts that long.

**Test.** `TestVersion1NodesFollowARestore`, which expected the old behavior before.

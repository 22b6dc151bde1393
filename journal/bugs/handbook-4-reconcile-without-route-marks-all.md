# handbook-4: `reconcile` on a host without a route to the nodes blamed the nodes

**Found by** a model that tested the product. The manual did not say that the admin's host must reach the nodes. The command advised `--mark-unread`,
which marked all 900 intact pieces lost.

**Cause.** Silence counted as evidence even if no node answered.

**Fix.** `reconcile`, `delete-lost` and `lost-uploads --abort` first connect to the online nodes, and fail with the dial error if none answers.
The manual states the route. There was no failed attempt.

**Cost.** If every node is really down, the commands work only once the nodes are offline.

**Limit.** A host that reaches only some nodes passes the check. A later `reconcile` lists the marked pieces again.

**Test.** `TestCommandsThatReachNoOnlineNodeChangeNothing`.

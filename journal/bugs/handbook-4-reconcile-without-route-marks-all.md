# handbook-4: `reconcile` on a host without a route to the nodes blamed the nodes

**Found by** a model that tested the product. The manual did not say that the admin's host must reach the nodes. The command advised `--mark-unread`,
which marked all 900 intact pieces lost.

**Cause.** Silence counted as evidence even if no node answered.

**Fix.** `reconcile`, `delete-lost` and `lost-uploads --abort` first connect to the online nodes, and fail with the dial error if none answers.
The manual states the route. There was no failed attempt.

**Cost.** If every node is really down, the commands work only once the nodes are offline.

**Sibling (K48).** A host that reached only some nodes passed that check. `--mark-unread` now dials every node first, and refuses if over a tenth of them fail both before and after a heartbeat.
Fewer may refuse every host, which must not keep audits paused. A later `reconcile` lists their pieces again. The check adds 8 s after the failure of that many nodes.

**Tests.** `TestCommandsThatReachNoOnlineNodeChangeNothing` and `TestHostWithoutARouteToManyRunningNodesMarksNothing`. `TestHostWithoutARouteToOneRunningNodeMarksNothing` is an expected failure.

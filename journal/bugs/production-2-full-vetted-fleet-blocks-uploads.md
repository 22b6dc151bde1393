# production-2: once the vetted nodes were full, admitting nodes did not restore uploads

**Found by** a model that tested the product. With 80 full vetted nodes and 40 empty new ones, 30 of 30 uploads failed.

**Cause.** With 80 vetted nodes, an upload needed 29 pieces on them, even if they could take none. A node is vetted by audits of its pieces, so the
new ones never were.

**Fix.** The rule stays. While the vetted nodes cannot take 35 pieces, workers move healthy pieces to unvetted nodes: up to 4 of a segment, which is
`placement.unvetted_share`, and until a node reports 1% of its allocation used. Audits then vet those nodes. From feature version 3, a shard accepts the
replacement of a healthy slot in this one case, within the caps and with at least 35 pieces left on vetted nodes. In the original scenario, whose vetting
is short, the 15th upload after the admission succeeded. An earlier run of it failed in its set-up, before the admission.

**Failed attempt.** The first fix suspended the rule while the vetted nodes had no room. Uploads resumed at once, but depended on nodes that were seconds
old, which the manual had promised they would not.

**Tests.** `TestUploadMustSurviveItsUnvettedHolders`, `TestPiecesMoveToNewNodesOnlyWhileUploadsWaitForVetting` and
`TestHealthySlotsMoveToUnvettedNodesOnlyWhileVettedNodesAreFull` fail without the fix. `TestNewNodesOfAFullFleetReceivePiecesForVetting` runs a worker.

**Cost.** Uploads are refused for the 7 days of vetting, unless the operator confirms a shorter one or vetted nodes get more space. The moves share the
bandwidth of exits, need an upgraded worker, and make scans slower while they are due.

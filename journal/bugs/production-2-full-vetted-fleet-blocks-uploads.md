# production-2: once the vetted nodes were full, admitting nodes did not restore uploads

**Found by** a model that tested the product. With 80 full vetted nodes and 40 empty new ones, 30 of 30 uploads failed.

**Cause.** With 80 vetted nodes, an upload needed 29 pieces on them, even if they could take none. A node is vetted by audits of its pieces, so the
new ones never were.

**Fix.** The rule applies while the vetted nodes that accept uploads have room for 35 pieces within the caps. Otherwise they still get every piece
that they can take. The region rule still counts full nodes: an upload into one region is unsafe, and the operator can end that refusal by
admitting nodes elsewhere.

**Not built.** Keeping the rule and vetting new nodes with copied pieces would refuse every upload for the 7 days of vetting.

**Test.** `TestUploadMustSurviveItsUnvettedHoldersOnlyIfVettedNodesHaveRoom` fails without the fix. It replaces a case that required the refusal.

**Cost.** In that state an upload depends on unvetted nodes, as in a new cluster. The limits per subnet, owner and region still hold.

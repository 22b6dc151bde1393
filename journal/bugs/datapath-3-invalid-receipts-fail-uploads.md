# datapath-3: nodes with invalid receipts fail every upload

**Found by** a model that tested the product: with 26 of 80 nodes returning invalid MACs at once, 40 of 40 uploads failed.

**Cause.** An uploader cannot verify receipts, so invalid ones counted toward its quorum. After the refused commit it canceled
the puts to the slower, honest nodes.

**Fix.** After `ErrTooFewPieces`, the uploader waits for the remaining puts, replaces failed ones, and commits again with the
same ticket (`Store.SendRemaining`). A shard stores its rejections, so if some receipts are invalid the coordinator checks the
survival rules before it proposes the commit.

**Tests.** `TestRefusedCommitIsRepeatedWithTheRemainingReceipts` and `TestInvalidReceiptsThatBreakTheRegionRuleLeaveTheTicketUsable`.
On separate processes 0 of 40 uploads failed.

**Cost.** An upload that the placement rules refuse fails only after its remaining puts have ended.

The coordinator logs the nodes and the account of such an upload, at most once a minute
(`TestNodeWithInvalidReceiptIsLoggedOncePerInterval`).

**What remains.** Such nodes are not penalized: an uploader can invent an invalid receipt for any node, so one is no evidence.
Their pieces are not sent to other nodes, so segments start with fewer pieces. An upload fails if its honest targets alone
cannot meet the survival rules. `TestNodeWithOnlyInvalidReceiptsStopsReceivingUploads` shows, as an expected failure, that they
stay upload targets. A safe fix needs a test put by a trusted process, which was not attempted.

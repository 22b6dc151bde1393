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

If a gateway passes on an invalid receipt under the node's current key, that coordinator offers the node to no upload for 10 minutes
(`TestNodeThatGivesAGatewayAnInvalidReceiptStopsReceivingUploads`). A faulty gateway can so exclude at most a third of the nodes, and
cannot make a coordinator refuse uploads (`TestExclusionsAreBoundedInNumberAndTime` covers the bound).

A node that gave invalid receipts only to Go clients stayed a target. An uploader can invent an invalid receipt for any node, so it is no evidence for others. It now excludes the node
only from the Go clients of that account, which can already choose the pieces that they commit (`TestNodeThatGivesOnlyCustomersInvalidReceiptsStopsReceivingUploads` and
`TestCustomersInvalidReceiptsExcludeNoNodeForOthers`). Each account therefore loses a piece to that node once in 10 minutes at each coordinator. This was not run on separate processes.

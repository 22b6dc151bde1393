# pages-5: an exited node's owner was told to delete the key that sets its payout address

**Found by** a model that used the pages in a browser. The node had an unpaid balance and no address.

**Cause.** The advice depended only on the node's state. That of a disqualified node had the same fault.

**Fix.** A node that is leaving or has left shows the notice `no_payout_address` while it has unpaid earnings and no address. The coordinators' text,
which earlier nodes and the webhook get, also makes the deletion depend on an address.

**Test.** `TestBrowserExplainsTheFaultsOfNodesAndSegments/exit_without_a_payout_address` follows the advice, and requires the payout.

# repair-1: a reinstated exiting node was marked exited with all its pieces

**Found by** a model that tested the product: 5 of 12 nodes, within a second of `node reinstate`.

**Cause.** Scans from the time of the disqualification did not list the node, and the monitor took that for "no slot names it".

**Fix.** Each shard states which exiting nodes it does not name; see [leads-1](leads-1-owner-exit-after-restore.md). Reinstatements also count toward the
change of the fleet that starts a scan.

**Test.** The step "a scan says nothing of the node" of `TestNodeExitsOnlyWhenNothingBlocksIt` fails without the fix.

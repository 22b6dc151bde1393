# repair-10: brief containments could postpone an exit without end

**Found by** a model that read the fix of the early exits. It was reproduced in a test, and not on separate processes.

**Cause.** An exit needed scans that started after the node's last blocker of any kind. Only a reconciliation can add slots, and containments can be more
frequent than the scans of a large cluster.

**Fix.** The scans must follow only the node's listing. A containment or a suspension still blocks the exit while it lasts.

**Test.** The last step of `TestNodeExitsOnlyWhenNothingBlocksIt` fails without the fix. **Cost:** none.

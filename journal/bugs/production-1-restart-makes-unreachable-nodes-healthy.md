# production-1: a coordinator restart makes unreachable nodes healthy

A model that tested the product found it. Status reported 0 of 48 unreachable nodes as offline, and their grace periods started again.

**Cause.** A coordinator without a recent dial of its own took the node for reachable, although the replicated record said otherwise.

**Fix.** A node that is recorded as unreachable stays so until a dial succeeds.

**Test.** `TestUnreachableNodeStaysOfflineAtAnotherCoordinator`.

**Cost.** Such a node can need one more heartbeat to return.

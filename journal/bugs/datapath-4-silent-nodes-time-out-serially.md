# datapath-4: with silent nodes, a Put blocks for 15 times NodeTimeout

**Found by** a model that tested the product: a `Put` of 12 MB to 80 paused nodes with open connections failed after 154 s.

**Cause.** A put keeps its permit of the uplink until it times out, so the nodes timed out in batches of about 8.

**Fix.** Once a put of a session has timed out and none has succeeded, all others dial their nodes at once, and fail if that
times out (`internal/rpc/transfer/node_probe.go`). A failed dial does not count while a long transfer makes progress, because it
may have waited in the process's own queue, as in [flaky-1](flaky-1-put-fails-in-deep-uplink-queue.md).

**Test.** `TestPutsToSilentNodesTimeOutConcurrently`: 47 s of virtual time instead of 346 s. On separate processes the `Put`
failed after 26 s.

**Cost.** One more handshake for each put of such a session.

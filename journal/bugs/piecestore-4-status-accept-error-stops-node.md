# piecestore-4: an accept error on the status port stops the node

A model that tested the product found it. The node exited after `ENOBUFS`.

**Cause.** `net/http` returns the accept errors that it does not take for temporary.

**Fix.** The status page, the metrics listeners and the dashboard share `acceptretry.Listener`, which fails only once it is closed.

**Test.** `TestAcceptFailsOnlyAfterClose`.

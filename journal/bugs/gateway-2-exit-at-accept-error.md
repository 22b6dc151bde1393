# gateway-2: a gateway exited at an accept error

A model that tested the product found it. With 4,096 descriptors it ended with `too many open files`.

**Cause.** fasthttp retries only timeouts, and the connection limit ignored the descriptor limit.

**Fix.** See [gateway-1](gateway-1-https-accept-loop-blocks.md). The connection limit is at most a quarter of the descriptor
limit, with a warning at the start.

**Test.** `TestAcceptContinuesAfterErrors`.

**Cost.** Fewer connections below 16,384 descriptors.

# history-4: a connection in the accept queue had no keep-alive

A model that tested the product found it. A paused gateway committed a delete 60 s after a partition had hidden its close.

**Cause.** Go sets the keep-alive options in `Accept`.

**Fix.** The listening socket has them, and connections inherit them. See also
[requests-3](requests-3-late-response-restarts-peer-timeout.md).

**Test.** `TestQueuedConnectionHasKeepAlive`.

**Cost.** The listener does not offer Multipath TCP.

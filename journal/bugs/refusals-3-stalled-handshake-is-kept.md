# refusals-3: a connection that stalls in its handshake is kept

A model that tested the product found it. A proxy stopped forwarding on a gateway's connections, and on those of the next 3 s. Of 8
requests, 6 got 503 after 15 s, although later connections worked.

**Cause.** Stall detection starts only when the call stream is open.

**Open.** No fix was tried. A short handshake timeout would also close the working connections of
[refusals-2](refusals-2-long-round-trip-counts-as-stall.md), so a fix needs a second, concurrent dial.

**Test.** `TestStalledHandshakeIsDetected` is expected to fail.

# refusals-3: a connection that stalls in its handshake was kept

A model that tested the product found it. A proxy stopped forwarding on a gateway's connections, and on those of the next 3 s. Of 8
requests, 6 got 503 after 15 s, although later connections worked.

**Cause.** Stall detection started only when the call stream was open.

**Fix.** While its connection is not ready, a gateway also dials after 1, 2, 4, 8 and 12 s, and keeps the first connection that is ready.
A short handshake timeout was rejected by analysis: it would close the working connections of
[refusals-2](refusals-2-long-round-trip-counts-as-stall.md).

**Tests.** `TestStalledHandshakeIsReplaced`, `TestDirectCallsReplaceAStalledHandshake`, `TestLongRoundTripOfAHedgedDialIsNoStall` and
`TestHedgedDialsAreBounded`. On separate processes, none of 4 requests failed, against 3 of 4 without the fix. They took 3.5 to 8.3 s,
which includes [refusals-4](refusals-4-repeated-stalls-are-detected-late.md). None of 96 failed at round trips of 2.1, 2.6 and 3 s.

**Cost.** Each gateway makes up to 5 more dials in 16 s to a coordinator that it cannot reach. At those round trips, each new connection
came with 3 discarded ones.

**Limit.** Workers and Go clients have no stall detection, and wait 15 s for a handshake.

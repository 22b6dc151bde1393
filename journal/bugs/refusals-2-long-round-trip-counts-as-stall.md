# refusals-2: a round trip of 2.6 s failed bucket requests

A model that tested the product found it in the fix of [proxies-2](proxies-2-idle-gateway-keeps-stalled-connection.md). On a working
link with that round trip to the coordinators, a gateway answered `ListBuckets` or `CreateBucket` with 503 about every 75 s.

**Cause.** The stall timeouts of 1 s and 2 s each closed the connection, and two handshakes used up the call's 15 s.

**Fix.** The timeout is at least two round trips of the last probe. Before the first, it is at least the time that the stream took to open.

**Test.** `TestLongRoundTripIsNoStall`; `TestStallTimeoutFallsAfterASlowHandshake` bounds the cost. On separate processes, none of 96
requests failed at round trips of 2.1, 2.6 and 3 s.

**Cost.** A link with a round trip of about 0.5 s or more is probed continuously, and its stalls are detected later. A sudden rise to
3 s still replaces the connection once, and that request took 10.5 s. At 2 s, a request with a stall took 11.4 s instead of 8.5.

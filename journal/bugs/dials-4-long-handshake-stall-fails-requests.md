# dials-4: requests fail if a gateway's handshakes stall for over 8 s

**Found by** a model that tested the fix of [refusals-3](refusals-3-stalled-handshake-is-kept.md). With stalls of 9 or 10 s, 3 of 3 requests got 503 after 15 s.

**Cause.** The last concurrent dial started after 8 s, and the next only after the connection timeout of 15 s.

**Fix.** The dials are at most 4 s apart, which adds one after 12 s. A longer stall is an outage of nearly the whole request timeout. There was no failed attempt.

**Cost.** One more dial in 16 s to an unreachable coordinator, which `TestHedgedDialsAreBounded` now expects.

**Test.** `TestLongHandshakeStallEndsBeforeTheRequestTimeout`.

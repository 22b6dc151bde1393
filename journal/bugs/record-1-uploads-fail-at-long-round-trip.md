# record-1: uploads failed on a link with a long round trip

A model that tested the product found it. At a round trip of 1.1 s and unlimited bandwidth, 5 of 16 uploads of 500 kB failed. The
window of [client-1](client-1-small-files-fail-on-slow-link.md) also made smaller files four times slower, and failed them at 2.1 s.

**Cause.** Both estimators of the process's link took latency for congestion. They lowered the concurrency, and so the measured rate.

**Fix.** They discount the round trips of TCP's slow start, at the shortest round trip to any node. The admission of segments
discounts them too, so it does not overrate the link.

**Failed attempt.** Discounting one round trip left the copy at 216 s: behind a TCP proxy, a handshake shows only half of it.

**Test.** `TestLongRoundTripIsNotTakenForCongestion`. On separate processes the copies took 26 s at 1.1 s and 43 s at 2.1 s, in one run each.

**Cost.** Up to three atomic loads for each call.

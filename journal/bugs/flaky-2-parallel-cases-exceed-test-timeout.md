# flaky-2: `TestPutPieceCountWithFaultyNodes` exceeded its timeout on a loaded machine

**Found by** a model that ran the whole test suite under load.

**Cause.** All cases ran at once, each with its own fleet and client. Their TLS handshakes delayed the first 35 puts of a case by up to 4 s.
An upload without a quorum waits 10 times that long (`quorumTimeoutFactor`), which exceeded the test's timeout of 40 s. The product promises no such bound.

**Fix.** The test was wrong: its cases now run in turn. Their assertions, fleets and timeout are unchanged. A model that did not write the change
reviewed it, and noted that it removes contention, so it is a change of timing.

**Result.** With starved processors, the slowest case took 7.3 s instead of 35 s. Load from other packages can still extend it.

**Cost.** None for the product.

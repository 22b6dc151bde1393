# client-frozen-nodes: frozen holders made a Go client throttle a fast downlink

A model found it when `TestGetNeedsExactly29GoodPieces` timed out. With 51 of 80 holders that accept connections but answer no read,
30 downloads of 200 kB over loopback took 10 s or more, and 4 exceeded 40 s. The fix of
[service-4](service-4-downloads-fail-on-slow-link.md) caused it.

**Cause.** The handshakes and pieces of the substitutes arrive at the mean rate of a slow link. Under the throttle, the read then
tried the remaining holders one after another, each for 5.5 s.

**Fix.** A session in which one read exceeded 192 KiB/s by itself reports no congestion. While the link is idle, a throttled read is
duplicated and stalls like any other.

**Failed attempt.** Judging by only the last read left 6 of 30 downloads throttled. That version also discounted the round trip, which
I removed because a congested link inflates it.

**Test.** `TestFrozenNodesDoNotThrottleAFastDownlink`. The 30 downloads took 2 to 4 s; I did not repeat them on separate processes.
There, no copy of service-4 failed, and the 12 downloads of transfers-3 took 32 to 49 s.

**Cost.** None measured. At a round trip of 80 ms the throttle can still apply: the simulated read takes 7 to 13 s instead of 16 to 21 s.

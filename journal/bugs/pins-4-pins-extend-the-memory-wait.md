# pins-4: pins extend a GET's first wait for memory from 20 s to 5 minutes

A model that tested the product suspected this regression of the [witness-2](witness-2-overwrite-mixes-downloaded-versions.md) fix. Its scripts did
not show it on a cluster. A unit test confirms the cause.

**Cause.** `fairshare` gives a request with any grant the longer timeout. The grant for pins raced with the start of the first window's wait.

**Fix.** Pinning starts after the first window has its memory, and still overlaps the load of that window.

**Cost.** An overwrite during that wait restarts the GET on the new version. A GET fails after three such attempts, before it has sent a byte.

**Test.** `TestPinsDoNotExtendTheFirstWaitForMemory` in `client`.

Pins, and their tests, were later replaced by [retained versions](../retained-versions.md).

# refusals-4: repeated stalls are detected later each time

A model that tested the product found it. When a gateway's coordinator connections stalled every 30 s, requests took 1.3, 2.4, 4.1,
8.4 and 10.4 s. None failed. With a stall every 68 s, each took about 1.4 s.

**Cause.** A stall doubles the timeout for a minute, and fast replies do not lower it.

**Open.** No fix was tried. The doubling lets a large message pass a slow link, on which small ones are answered quickly too.

**Test.** `TestFastRepliesLowerARaisedStallTimeout` is expected to fail.

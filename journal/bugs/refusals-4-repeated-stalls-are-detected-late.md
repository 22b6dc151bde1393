# refusals-4: repeated stalls are detected later each time

A model that tested the product found it. When a gateway's coordinator connections stalled every 30 s, requests took 1.3, 2.4, 4.1,
8.4 and 10.4 s. None failed. With a stall every 68 s, each took about 1.4 s.

**Cause.** A stall doubles the timeout for a minute, and fast replies do not lower it.

**Open.** The doubling lets a large message pass a slow link, on which small ones are answered quickly too.

| Candidate | Result |
|---|---|
| End the raised timeout after 10 s of replies | Tried. It passed the test of this bug, but failed `TestLargeMessagePassesASlowLinkInALaterRequest`: a request with a message of 10 s started from the shortest timeout again, and failed. That replaces a delay by an error |
| Count received bytes as progress, and do not double | By analysis, a large request causes no reply until it has arrived |
| Count acknowledged bytes too | By analysis, a proxy acknowledges them whether its next link is slow or stalled |

**Test.** `TestFastRepliesLowerARaisedStallTimeout` is expected to fail.

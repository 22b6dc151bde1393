# refusals-4: repeated stalls are detected later each time

A model that tested the product found it. When a gateway's coordinator connections stalled every 30 s, requests took 1.3, 2.4, 4.1,
8.4 and 10.4 s. None failed. With a stall every 68 s, each took about 1.4 s.

**Cause.** A stall doubles the timeout for a minute, and fast replies do not lower it.

**Fix.** A timeout of 2 s lasts for 4 s, and one of 4 s for 16 s. A large message is repeated at once, and so still reaches the long timeouts, which last for a minute.
Stalls that are over 4 s apart no longer add up. Only three in a row still raise the timeout for the stalls of the next minute.

On separate processes with a stall every 10 s, four requests took 1.6, 2.5, 4.6 and 8.5 s before, and 1.5 to 1.8 s after.

**Cost.** On a slow link, a message that takes 1 to 4 s is more often sent again.

**Earlier attempts.** The doubling lets a large message pass a slow link, on which small ones are answered quickly too.

| Candidate | Result |
|---|---|
| End the raised timeout after 10 s of replies | Tried. It passed the test of this bug, but failed `TestLargeMessagePassesASlowLinkInALaterRequest`: a request with a message of 10 s started from the shortest timeout again, and failed. That replaces a delay by an error |
| Count received bytes as progress, and do not double | By analysis, a large request causes no reply until it has arrived |
| Count acknowledged bytes too | By analysis, a proxy acknowledges them whether its next link is slow or stalled |

**Test.** `TestFastRepliesLowerARaisedStallTimeout`. `TestStallAfterThreeConsecutiveOnesIsDetectedQuickly` is the expected failure of the remainder.

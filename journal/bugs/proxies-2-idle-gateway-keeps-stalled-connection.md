# proxies-2: an idle gateway kept a stalled coordinator connection

A model that tested the product found it. `ListBuckets`, and a GET in an uncached bucket, got 503 after 15 s, although new connections worked.

**Cause.** Only a pending call on the call stream started a probe. Bucket calls, credential lookups and topology polls use the same
connection directly.

**Fix.** A direct call that lasts 250 ms opens the stream if necessary and makes it probe. After a stall it replaces the connection, and
the router repeats the call. While the stream has no calls of its own, a direct reply restarts the stall timeout, so that a poll alone does
not replace a connection whose round trip is just above 1 s.

**Test.** `TestDirectCallDetectsAStalledConnection`, `TestSlowDirectCallIsNoStall`, `TestReplyToADirectCallRestartsTheStallTimeout`.
On separate processes both requests succeed after 1.5 to 1.7 s, behind a proxy that stops forwarding and with dropped packets.

**Cost.** A timer for each direct call of a gateway; not measured. The fix caused [refusals-2](refusals-2-long-round-trip-counts-as-stall.md).

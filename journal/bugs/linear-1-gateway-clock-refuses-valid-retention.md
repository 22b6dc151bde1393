# linear-1: a gateway whose clock was ahead refused a valid retention date

**Found by** a model that tested the product. Ten minutes ahead, it refused a retention of five minutes in PutObject, CopyObject and CreateMultipartUpload.

**Cause.** versitygw's controllers compare the header with the local clock, before the gateway's own check.

**Fix.** They see a later date instead of a near one. The gateway checks the true one by the cluster's clock.

**Test.** `TestRetentionDateIsCheckedByTheClockOfTheCoordinators`.

**Unchanged.** The `Date` header has the gateway's clock, because fasthttp lets no handler set it. An SDK that adopts it is refused and corrected by the next gateway.
With `NoDefaultDate`, every setter still drops that name; only a parsed header, or an edit of the library's buffer through an iterator, would carry it. Neither was built. A gateway
that is wrong by over 15 minutes is not ready, and a smaller error fails no signature. `TestWrongClockOfOneProcessChangesNoAnswer/GatewayIsBehind` has the expected failure.

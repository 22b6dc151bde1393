# gateway-refusals: two refusals were misleading

A model that tested the product found it. A body that stalled in its first 8 KiB got no `RequestTimeout`, and signature version 2
in a header got a message about `Date`.

**Cause.** fasthttp reads that much before it calls the handler, and versitygw checks the date before the scheme.

**Fix.** The gateway hides every body's length from fasthttp, as it did with `Expect`, and checks the scheme first.

**Test.** `TestGateway/StalledClientIsDisconnected`, `TestGateway/*/SignatureVersion2InAHeaderIsExplained`.

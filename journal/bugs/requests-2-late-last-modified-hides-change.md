# requests-2: a sync missed a change during a PutObject or a copy

A model that tested the product found it. The destination kept the old bytes under a later date.

**Cause and fix.** As in [reports-52](reports-52-multipart-last-modified-hides-change.md). Gateways and `nimbara cp` send the
start of the upload, which dates the object if it is in an earlier second than the commit. A duration would not depend on the
sender's clock, but would miss the delay of the commit itself.

**Test.** `TestGateway/*/ObjectHasTheDateOfItsRequest`.

**Cost.** A sender whose clock is behind dates its objects too early. Go programs must set `PutOptions.StartedAt`.

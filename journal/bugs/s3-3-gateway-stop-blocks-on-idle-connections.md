# s3-3: a stop took 2 s for each unread response

A model that tested the product found it. With 30 such clients it took 62 s.

**Cause.** fasthttp closes idle connections one after another, and each close waits for the client's acknowledgement.

**Fix.** See [gateway-1](gateway-1-https-accept-loop-blocks.md). The same case takes 2.1 s.

**Test.** `TestGateway/UnreadResponsesDoNotDelayTheStop`.

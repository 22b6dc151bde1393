# s3-1: a presigned URL worked on the other buckets of its signer

A model that tested the product found it. With `domain` set, an absolute request target that named another bucket read, overwrote
and deleted there.

**Cause.** The signature covered the `Host` header, and the routing used the host of the target. The gateway and versitygw each
parsed the request for themselves.

**Fix.** `parseTarget` is the only parse of the host and the path, and refuses a target whose host differs from the header.
`parseRoute` selects the operation, and the gateway calls versitygw's verifiers and controllers directly. One more check in front
of versitygw's router would have left two routers that must agree. This also ends the reflection on versitygw's private HTTP
server. A repeated query parameter is refused, because a signature covers its values in sorted order.

**Test.** `TestGateway/*/AbsoluteTargetCannotChangeTheBucket`.

**Cost.** The table of routes must follow versitygw when an operation is added.

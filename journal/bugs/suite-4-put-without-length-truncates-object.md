# suite-4: a PUT without a length truncated the object

A model that tested the product found it. `curl -X PUT URL` stored 0 bytes.

**Cause.** fasthttp adds `Content-Length: 0`; see [s3-7](s3-7-empty-copy-source-truncates-object.md).

**Fix.** PutObject and UploadPart need the header among the received bytes, or get 411.

**Test.** `TestGateway/*/UploadWithoutLengthIsRefused`.

**Cost.** None known.

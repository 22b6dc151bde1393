# gateway-3: `If-Match: ""` made a write unconditional

A model that tested the product found it. The object was overwritten or deleted.

**Cause.** The unquoted ETag was empty, which means no condition; see [s3-7](s3-7-empty-copy-source-truncates-object.md).

**Fix.** An empty ETag is refused. The gateway parses DeleteObjects itself, and fails a key with an empty, repeated or unknown
element.

**Test.** `TestGateway/*/AmbiguousWritesChangeNothing`, `TestGateway/*/BatchDeleteRefusesAmbiguousConditions`.

**Cost.** None known.

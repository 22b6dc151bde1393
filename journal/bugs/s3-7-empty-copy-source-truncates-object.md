# s3-7: a copy with an empty source truncated its destination

A model that tested the product found it. `aws s3api copy-object --copy-source ""` succeeded and left 0 bytes.

**Cause.** fasthttp and versitygw take an empty, unparsable or missing value for no value, read one of several, and ignore what an
operation does not use. The request ran as PutObject.

**Fix.** `checkWrite` examines the raw request once, before dispatch. A table lists the operations that honor each condition,
source and checksum header, and the others answer 501. Such a header, and any other `x-amz-` header but metadata, must not be
repeated, nor empty unless that can only mean the default. The query may select one operation, its `versionId` must be `null`, and
the SDKs' `x-id` must name the selected operation, which also catches a value that was dropped on the way.

**Test.** `TestGateway/*/AmbiguousWritesChangeNothing`. It sends 11 writes with 41 additions each.

**Cost.** A client that sends a condition with CreateMultipartUpload or UploadPart, where it was ignored, is refused.

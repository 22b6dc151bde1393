# s3-10: the holder of a version 2 URL replaced its signed metadata

A model that tested the product found it. An added header took precedence over the signed parameter.

**Cause.** The signature was verified against the parsed headers, and versitygw read the metadata from the received bytes.

**Fix.** Both signature versions refuse a header that differs from its parameter, and the metadata comes only from the parsed
headers. A signed `x-amz-content-sha256` is verified too.

**Test.** `TestGateway/*/PresignedValuesCannotBeReplaced`.

**Cost.** None known.

# requests-5: metadata of the Go client broke S3 responses

A model that tested the product found it. A name with a space made `aws s3 cp` fail.

**Cause and fix.** Every entry became a header. Invalid ones are omitted and counted in `x-amz-missing-meta`.

**Test.** `TestGateway/*/ResponseHeadersAreValidForCaches`.

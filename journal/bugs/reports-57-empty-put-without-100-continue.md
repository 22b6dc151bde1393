# reports-57: an older boto3 hung after an empty object

A model that tested the product found it. Its next PUT took 61 s.

**Cause.** An empty body got no `100 Continue`, after which that botocore misreads the next response.

**Fix.** The gateway sends it.

**Test.** `TestGateway/*/EmptyUploadReceivesContinue`.

# customer-4: GetBucketVersioning omitted `MfaDelete`

**Found by** a model that tested the product. With `mfa_delete = "Disabled"`, OpenTofu planned a change after every apply.

**Cause.** The gateway accepted the element, and its response lacked it.

**Fix.** A response with a status also says `Disabled`, which is always true. Amazon does so only if a request has stated it, which would need a stored field.

**Test.** `TestGateway/*/VersioningIsReportedAsItWasSet`.

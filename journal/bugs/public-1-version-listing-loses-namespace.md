# public-1: ListObjectVersions was empty for a namespace-aware parser

A model that tested the product found it. Each entry was written as `<Version xmlns="">`, outside the namespace of S3.

**Cause.** An `XMLName` without a namespace resets that of its parent. Every client in the tests ignores namespaces.

**Fix.** The entries have the namespace. A comparison of every response with botocore's model of S3 found more: the documents of CopyObject,
UploadPartCopy, DeleteObjects and GetObjectAttributes had no namespace, the last had the name of a Go type, and three had an empty `ChecksumType` or
`ChecksumAlgorithm`, which is not in their enumerations.

**Test.** `TestClients/response-schema`.

# witness-1: a completion stores the checksum of a replaced part

A model that tested the product found it. A `CompleteMultipartUpload` that overlapped the replacement of a listed part stored the new content with
the old part's checksum, in 39 of 102 completions. boto3 and the AWS CLI then failed every download of the object.

**Cause.** The gateway combined the checksums of the parts that it had read, but the commit checked the ETags and checksums that the client had listed.

**Fix.** The gateway answers `InvalidPart` unless the listed parts are those that it has read. This needs no further call.
The same script then gave 201 correct completions, 199 refusals and no wrong checksum.

**Test.** `TestReplacement/CompletionCombinesTheListedParts` in `internal/gateway`.

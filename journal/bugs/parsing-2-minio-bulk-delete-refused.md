# parsing-2: minio-js could not delete the entries of a listing

A model that tested the fix of s3-7 found it. Each key got `InvalidArgument`. Uploads of the AWS JavaScript SDKs with an option set
to the empty string failed too.

**Cause.** That fix refused nearly every empty value, but these SDKs send one for an unset option.

**Fix.** An empty `VersionId` in DeleteObjects names the only version. An empty header for encryption, grants, object lock, MFA or the
payer counts as absent, as in 7556186; a header of an unsupported feature with a value is still refused. An empty
`x-amz-expected-bucket-owner` stays refused, because it is a condition.

**Test.** `TestGateway/*/EmptyOptionsAreUnset`.

**Cost.** None known.

# record-6: CreateBucket refused an empty object lock header

A model that tested the fix of [parsing-2](parsing-2-minio-bulk-delete-refused.md) found it.

**Cause.** The headers that may be empty lacked `x-amz-bucket-object-lock-enabled` and `x-amz-object-ownership`.

**Fix.** Both count as absent if they are empty.

**Test.** `TestGateway/*/EmptyOptionsAreUnset`.

**Cost.** None known.

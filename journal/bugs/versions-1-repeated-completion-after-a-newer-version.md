# versions-1: a repeated completion failed after a newer version

A client that had lost the response to CompleteMultipartUpload repeated it, and got `NoSuchUpload` if the key had been written meanwhile, although
its version existed.

**Cause.** Apply compared the request only with the current version.

**Fix.** The row of the first completed part, which lives as long as the version, stores the version's ID. In an unversioned bucket an overwrite
destroys the object, and `NoSuchUpload` remains, which Amazon documents for a completed upload.

**Test.** `TestCompletionIsRepeatableAfterANewerVersion`.

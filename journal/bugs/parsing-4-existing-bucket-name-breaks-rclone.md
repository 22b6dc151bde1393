# parsing-4: rclone could not upload to an existing bucket with a reserved name

A model that tested the fix of [suite-3](suite-3-invalid-bucket-names-accepted.md) found it. rclone calls CreateBucket first, and got
`InvalidBucketName` instead of `BucketAlreadyOwnedByYou`.

**Cause and fix.** The rules for new names were applied to every creation. They apply only if no bucket has the name.

**Test.** `TestCreationOfAnExistingBucketIgnoresTheRulesForNewNames`.

**Cost.** A creation that races the deletion of such a bucket can create it again.

# connector-5: a past retention date canceled the bucket's default retention

A model that tested the product found it with the Go client's `Put`.

**Cause.** Only the gateway checked the date of a new version, and any requested retention displaced the default.

**Fix.** From feature version 5, apply refuses a date before the start of the upload.

**Undone.** The first fix also gave the default to a version whose date passed during the upload. The history check reported that as a violation: a put that
asked for a short governance retention, and was delayed by a failover, got a compliance retention that nobody can remove. It protected nothing, because
a key that may write can always ask for a retention of one second.

**Test.** `TestRetentionIsRefusedOnlyIfItEndsBeforeTheUploadStarts`.

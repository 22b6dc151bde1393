# ledger-6: a raised timeout did not keep idle uploads

A model that tested the product found it. An upload lost its parts after the old `upload.multipart_timeout`.

**Cause.** The expiry was fixed at the last part. The same held for `upload.stream_timeout`.

**Fix.** From feature version 3, the rows have the time of the last activity, and a sweep applies the present timeout if it ends
later. A lowered timeout applies from the next part, so that a mistyped one deletes nothing at once.

**Test.** `TestRaisedTimeoutAppliesToIdleStreamsAndUploads`.

**Cost.** Up to 10 bytes in the row of each stream and upload.

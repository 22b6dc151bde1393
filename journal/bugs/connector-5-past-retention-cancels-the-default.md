# connector-5: a past retention date canceled the bucket's default retention

A model that tested the product found it with the Go client's `Put`.

**Cause.** Only the gateway checked the date of a new version, and any requested retention displaced the default.

**Fix.** From feature version 5, apply refuses a date before the start of the upload. If the date passes during it, the version gets the default.

**Test.** `TestPastRetentionIsRefusedOrYieldsToTheDefault`.

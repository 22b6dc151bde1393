# record-5: `cp -r` failed most files of a rate-limited account

A model that tested the product found it. At a rate of 20, 168 of 200 files failed.

**Cause.** Each file is an operation of its own, whose first call the limit can refuse.

**Fix.** `nimbara cp` repeats that call for up to 5 minutes. It gets no priority, so a long copy does not lock out the account's other requests.

**Test.** `TestCopyWithUnusualPaths/FilesWaitForTheRateLimit`, `TestFirstCallWaitsForTheRateLimitWithRetries`.

**Cost.** None known.

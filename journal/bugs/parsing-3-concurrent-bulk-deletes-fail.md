# parsing-3: concurrent bulk deletions failed under a rate limit

A model that tested the fix of [s3-5](s3-5-bulk-delete-fails-under-low-rate.md) found it. With 48 requests at a rate of 10,
3,035 of 9,600 keys failed as unavailable.

**Cause.** Commits and the calls that begin writes waited for the limit with equal priority. So a commit missed its apply deadline,
and its renewal waited again, within one `MetadataTimeout`. That could happen to any kind of write.

**Fix.** A commit may overdraw the allowance by one second more than other calls, so no write begins while commits wait. Waits for
the limit do not count toward the timeout of the renewals. I first gave each renewal its own timeout, but then failures of
coordinators could delay a write by many timeouts.

**Test.** `TestCommitsPrecedeOtherCallsAtTheRateLimit`, `TestRenewalWaitsForTheRateLimitBeyondTheMetadataTimeout`.

**Cost.** A burst can be three times the rate. One context value for each commit.

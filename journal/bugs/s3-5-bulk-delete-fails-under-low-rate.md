# s3-5: a bulk deletion failed under a low rate limit

A model that tested the product found it. At a rate of 4, about a third of 1,000 keys failed.

**Cause.** Its 256 calls waited for the limit within their timeouts and apply deadlines.

**Fix.** See [reports-54](reports-54-rate-limit-truncates-download.md). Like a listing, each of its two rounds counts as at most
the requests of one second; at a rate of 1 it would otherwise outlast any client's timeout.

**Test.** `TestBothRoundsOfABulkDeletionFitTheLowestRateLimit`.

**Cost.** A modified client can claim this for any commit, and so send as many a second as there are shards.

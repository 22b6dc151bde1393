# record-3: under a rate limit, bulk deletions starved an admitted download

A model that tested the fix of [reports-54](reports-54-rate-limit-truncates-download.md) found it. Beside ten looping DeleteObjects at a rate
of 10, a GET received nothing for 300 s and was truncated.

**Cause.** Waiting calls poll, and a call passed only if the balance covered its own cost. The many cheap calls of a bulk deletion or a
listing took the tokens before those of one whole request had accumulated.

**Fix.** A later call passes at the same balance whatever its cost. While a transfer waits, bulk calls other than commits cannot overdraw
in alternate periods of 2 s. A first version alternated always, which also delayed a bulk deletion that ran alone.
I rejected a fixed lower priority for them, because transfers could then starve an admitted listing.

**Test.** `TestBulkDeletionsDoNotStarveAnAdmittedTransfer`. On separate processes the longest stall was 1 s.

**Cost.** A burst can have one more request.

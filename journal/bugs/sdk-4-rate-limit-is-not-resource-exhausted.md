# sdk-4: a rate limit did not match ErrResourceExhausted

A model that tested the product found it. The Go documentation promises that match, and a retry loop that followed it gave up.

**Cause.** `ErrRateLimited` is a separate sentinel.

**Fix.** The client's error matches both.

**Test.** `TestRateLimitMatchesResourceExhausted`.

**Cost.** The message has another prefix.

# reports-54: a rate limit truncated downloads

A model that tested the product found it. A GET answered 200 and ended after a quarter of the object.

**Cause.** Each call of an operation could be refused, also after its first.

**Fix.** Only the first can. A later one waits for up to 5 minutes, with a new timeout for each attempt. It may overdraw the
account's allowance by one second's worth, which keeps new operations out until the admitted ones have passed. Waiting alone would
starve it under a flood, and not counting it would let a client evade the limit.

**Test.** `TestGateway/*/RateLimitSlowsAdmittedRequests`, `TestOnlyTheFirstCallOfADeletionFailsAtTheRateLimit`.

**Cost.** A burst can be twice the rate, and three times with [parsing-3](parsing-3-concurrent-bulk-deletes-fail.md).

The 5 minutes bound a backlog. Of 260 concurrent bulk deletions at a rate of 1, 149 finished in that time, and the others reported
`SlowDown` for exactly the keys that remained. Without the bound, the requests that their clients had abandoned would keep the account's
new operations out for longer.

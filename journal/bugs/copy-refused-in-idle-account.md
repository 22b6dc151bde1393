# An account's rate limit refused a copy although the account was idle

**Found by** a model that tested the product.

**Cause.** A copy checks its source and its destination at once, so it has two first calls. At a limit of one request a second, one took the allowance of the other.

**Fix.** If one has passed, the operation is admitted, and the checks are repeated. They then wait for the limit.

**Test.** `TestGateway/*/RateLimitAdmitsTheCopyOfAnIdleAccount`.

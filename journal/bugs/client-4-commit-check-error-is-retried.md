# client-4: a failed commit check was retried

A model that tested the product found it. A check that returned `context.Canceled` ran about 150 times, and the write could
commit.

**Cause.** The router and the bucket lookup took the caller's errors for the cluster's.

**Fix.** The router sees a private error instead. Errors of a check, a body and `Finalize` are marked, and returned wrapped.

**Test.** `TestErrorsOfTheCallerAreNeitherRetriedNorReplaced`.

**Cost.** None known.

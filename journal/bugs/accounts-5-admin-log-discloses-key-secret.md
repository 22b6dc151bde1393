# accounts-5: a logged request ID disclosed the secret of a new key

A model that tested the product found it. A second admin sent another command with the request ID and key ID from the log, and got
the secret.

**Cause, fix and cost.** Those of [accounts-3](accounts-3-refused-command-retry-executes.md).

**Test.** `TestStoredResultBelongsToOneCallerAndOneCommand`.

# accounts-3: the retry of a refused command was executed

A model that tested the product found it. A refused `delete_account`, repeated with its request ID, purged an account that had
been created in between.

**Cause.** Only successes were stored, and without their caller or command.

**Fix.** From feature version 3, an operator command carries a digest of its caller and content. Its result is stored with that
digest: the reason of a refusal, or the records as the command left them. Another digest is refused. A first draft stored the
refusal's message too, which would have made replicas of two releases differ by a reworded error.

**Tests.** `TestRetryOfARefusedCommandIsRefused`, `TestStoredResultBelongsToOneCallerAndOneCommand`.

**Cost.** Larger result rows for an hour. A program that reuses the ID of a refused command needs a new ID. The old behavior lasts
until every coordinator is upgraded.

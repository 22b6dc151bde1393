# accounts-7: a purge kept another account's bucket sealed

A model that tested the product found it. Its listings got 503 for up to 122 s.

**Cause.** The leader resumed all interrupted deletions in one round.

**Fix.** Each account has its own round.

**Test.** `TestSlowDeletionDelaysNoOtherAccount`.

**Cost.** The limit of 16 concurrent deletions applies to each account.

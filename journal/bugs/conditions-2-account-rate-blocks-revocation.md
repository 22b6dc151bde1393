# In an account with a rate limit, a leaked key still blocked its revocation

**Found by** a model that tested the fix of [followup-13](followup-13-leaked-key-blocks-its-revocation.md).

**Symptom.** With `--rate 10`, the reads of a leaked key gave `SlowDown` to 24 of 24 revocations.

**Cause.** Authentication counted a key call toward the account's request rate, before the rule for revocations applied.

**Fix.** The calls for keys and usage have only their own limits.

**Test.** `TestGateway/*/LeakedKeyCannotBlockItsRevocation` has an account with a rate of 1.

# accounts-8: empty objects bypassed the quota

A model that tested the product found it. An account at its quota stored 2,000 of them with 13.6 MB of headers.

**Cause.** Only the start of a segment checked the quota.

**Fix.** The commit of an empty object or part, the creation of an upload, and an update with attributes check it too. Usage and
charges still count only content, so rows do not bring an account to its quota.

**Test.** `TestGateway/*/KeysAndLimitsOfAccountsAreEnforced`.

**Cost.** At its quota an account can remove tags, but not set them.

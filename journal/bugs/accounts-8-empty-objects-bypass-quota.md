# accounts-8: empty objects bypassed the quota

A model that tested the product found it. An account at its quota stored 2,000 of them with 13.6 MB of headers.

**Cause.** Only the start of a segment checked the quota.

**Fix.** The commit of an empty object or part, the creation of an upload, and an update with attributes check it too.

**Open.** Usage and charges count only content, so rows do not bring an account to its quota. The measurement scans only segment
records; counting rows needs a scan of the objects too and a price for them, which I did not try.

**Test.** `TestGateway/*/KeysAndLimitsOfAccountsAreEnforced`. Expected failure: `TestGateway/*/MetadataCountsTowardTheQuota`.

**Cost.** At its quota an account can remove tags, but not set them.

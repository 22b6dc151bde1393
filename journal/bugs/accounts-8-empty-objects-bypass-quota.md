# accounts-8: empty objects bypassed the quota

A model that tested the product found it. An account at its quota stored 2,000 of them with 13.6 MB of headers.

**Cause.** Only the start of a segment checked the quota.

**Fix.** The commit of an empty object or part, the creation of an upload, and an update with attributes check it too.

Usage counted only content, so an account below its quota could still add rows without a limit. From feature version 3, each
measurement also sums the rows of objects, uploads and pending parts in the buckets of accounts with a quota. That sum has a limit of its
own, equal to the quota. Adding it to the content would have refused accounts that fill their quota exactly. Rows are not charged,
because that needs a new price.

The tombstones of deleted keys do not count, because a deletion must free the quota at the next measurement. Each replaces an accepted
object, so an account at its quota cannot add to those rows. It lasts an hour, or as long as a multipart upload of its key, which counts.

**Test.** `TestGateway/*/KeysAndLimitsOfAccountsAreEnforced` and `TestGateway/*/MetadataCountsTowardTheQuota`.

**Cost.** At its quota an account can remove tags, but not set them. Every 15 minutes, the shard leaders read the object rows of accounts
with a quota, at a low priority; not measured.

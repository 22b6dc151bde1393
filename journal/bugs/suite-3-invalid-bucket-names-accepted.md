# suite-3: CreateBucket accepted names that are no host names

A model that tested the product found it. restic could not use `logs.-2027`.

**Cause.** Only the ends of the whole name were checked.

**Fix.** The leader also refuses a hyphen beside a dot, `xn--` and the reserved suffixes, before it proposes. Existing buckets and
old log entries are unaffected.

**Test.** `TestNewBucketNameMustBeAHostName`.

# overload-2: one account's bucket tagging stalled the control group for 20 s

A model that tested the product found it, with 1,000 buckets of 50 tags each.

**Cause.** Each change measured the properties of all buckets of its account, inside apply. The rate limit admitted 1,000 changes at once, and they passed no gate.

**Fix.** The table of buckets keeps each account's total, so a change measures only its own bucket. The results are the same. Bucket calls now
[pass the coordinator's gate](overload-3-configuration-reads-exhaust-memory.md), weighted by their size.

**Test.** `TestChangeOfABucketMeasuresNoOtherBucket`.

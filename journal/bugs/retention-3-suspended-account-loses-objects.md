# retention-3: lifecycle rules emptied a suspended account

A model that tested the product found it. The customer could neither remove the rule nor renew an object.

**Cause.** The passes skipped only accounts that were being deleted, and only at their start.

**Fix.** Each batch of expiries first checks that the account is served and that the rules are not paused. Skipping alone would have deleted everything at the
resumption. So from feature version 5, an account records its suspensions and canceled deletions, which count toward no age and postpone the dates.

**Multipart uploads** still expired, because a shard knows no accounts. A sweep now stops before an expired upload and names the buckets of the due ones. The
leader reads the control group, and the next sweep has the time for which each bucket keeps its uploads: a whole timeout from the end of a suspension. Sending the
buckets of all suspended accounts with each sweep was rejected, because every shard sweeps each second.

**Cost.** One read of the control group for each batch of 128 expiries. A sweep that meets expired uploads takes one too, and a second entry.

**Test.** `TestSuspensionStopsAPassThatHasBegun`, `TestSuspendedTimeCountsTowardNoRule`, `TestAccountRecordsEveryTimeInWhichItWasNotServed`,
`TestUploadsExpireOnlyAfterTheGraceOfTheirBucket`, `TestUploadsHaveAWholeTimeoutAfterASuspension`.

**Regression (conditions-3).** The fix took the bucket's revision for the time of its rules, and another fix made revisions count entries. A model that tested
both found every earlier suspension to postpone a date. Each date now stores when it was written.

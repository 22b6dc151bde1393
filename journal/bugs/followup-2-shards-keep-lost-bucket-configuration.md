# followup-2 (K16): after an override, shards followed a configuration that the control group had lost

A model that tested the product found it. Versioning was reported as enabled while half of the overwrites destroyed a version, and a reported `COMPLIANCE` default was not
applied. Another (procedure-2) found that even a later, acknowledged change was ignored.

**Cause.** A shard keeps the highest revision, and nothing revised the buckets after a loss. A revision was the control time, which an override can set back.

**Fix,** at feature version 5:

- A revision follows the control group's applied index, which exceeds that of all lost entries after an override or a restore.
- Each such loss revises every configured bucket. A write carries the configuration, so the reported one applies from the first write on.
- A shard never returns to unversioned or disables object lock (`bucketconfig.Merge`). Its leader reports such a difference, and the control group adopts and publishes it.

**Rejected.** The revision alone returns a shard to unversioned, where an overwrite destroys the latest version. Adoption alone leaves the report wrong until every shard's leader has run its pass.

**Cost.** A recovery publishes each configured bucket to every shard, in the background.

**Tests.** `TestGroupsAgreeOnAConfigurationThatTheControlGroupHasLost` and `TestMergeKeepsVersioningAndObjectLock`.

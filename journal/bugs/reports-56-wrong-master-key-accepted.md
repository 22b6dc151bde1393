# reports-56: a coordinator with a wrong master key served

A model that tested the product found it. One changed digit made a third of the reads fail with `InvalidAccessKeyId`. A restore
accepted such a key too.

**Cause.** Nothing compared the key with the cluster's.

**Fix.** Segment keys are wrapped with AES-GCM, so stored segments prove the key. A coordinator tests 64 before it serves, and a
restore 64 of the backup. A coordinator without segments compares fingerprints with the majority until it has some.

**Rejected.** A replicated fingerprint: the first leader after an upgrade, or the restore of an old backup, could record a wrong
one, and the right key would then be refused forever.

**Remains.** A backup or a sole coordinator without any segment has nothing to compare with, and no object to lose.

**Test.** `TestDamagedSecretsAreRefused`.

**Cost.** One short read of each local shard at a start.

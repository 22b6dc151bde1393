# K27: version 2 URLs and compliance retentions have no maximum duration

**Found by** a model that audited the clocks and the locks.

**Open.** No fixed limit is right. A limit of 7 days ends the long-lived URLs that boto3 and s3cmd make by default, and a retention of years is the purpose of a lock.
A limit for each key or bucket is a new feature. A URL ends with its key, so a key's lifetime already bounds it.
The manual of v0.4.0 says that the URL's end "has no limit" and that a retention may have "any length", so every fixed limit breaks a program that follows it.

**Inherent.** A worker, a gateway, a client or a new node whose clock is behind accepts an expired coordinator certificate. It has no other time before it connects.

**Test.** `TestPresignedV2URLHasAMaximumLifetime`, `TestComplianceRetentionHasAMaximumDuration` and `TestClientWhoseClockIsBehindRefusesAnExpiredCertificate`
are expected to fail.

# K13: the end of a retention cut a running download

**Found by** a model that listed the journal's limits. A download of an overwritten version was cut if it was slower than 1 KiB/s, or lasted for over 24 hours more. rclone and
s3cmd then [join two versions](witness-2-overwrite-mixes-downloaded-versions.md).

**Cause.** The [retention](../retained-versions.md) had a fixed period, and the shard knew of no reader.

**Fix.** A gateway's reader repeats its lookup every minute, at the leader. If the version is retained, that proposes `RenewRetention`, which lasts for 10 minutes. Lookups of
segments would not do, because one segment can take longer than that. Renewals end once the nodes are expected to have purged the pieces. It needs feature version 5.
The first period is unchanged, for the gateways of v0.4.0.

On separate processes, a client read an overwritten object of 600 KiB at 100 B/s, beyond its period of 20 minutes. It received 229 kB before, and now all of it.

**Open.** After a network fault or a restart of the gateway, the resumed request equals that of a client that wants only this range of the new version, so no server can
refuse it. `TestGateway/*/ResumedDownloadKeepsItsVersion` is expected to fail. The deletion of the bucket, the purge, and a client that reads nothing for 30 s still end a response.

**Test.** `TestRetentionEndsAfterItsLastRenewal`, `TestRenewalsProlongARetentionUntilThePiecesArePurged` and `TestOnlyAGatewayRenewsTheRetentionWhileItsReaderIsOpen`.

**Cost.** One call a minute for each download, which counts toward the account's request rate, and a log entry if the version is retained. It was not measured.

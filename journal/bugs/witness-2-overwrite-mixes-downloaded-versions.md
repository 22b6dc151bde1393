# witness-2: an overwrite during a download gives rclone and s3cmd a mixture of two versions

A model that tested the product found it. It overwrote a 90 MiB object while those tools read it at 3 MB/s. 10 of 11 downloads had the start of the
old version and the end of the new one, with exit status 0.

**Cause.** The reader looks up each later segment by key and version, and the overwrite had deleted those records. The gateway closed the
connection, and the tools requested the remaining range without `If-Match`.

**First fix.** While a gateway reads the first window of a range with several segments, it calls `PinSegments`. That returns a pin of each segment, which
is its record with an expiry and a MAC, in 538 bytes. The response starts after the first 256 pins, and the others follow in the background. If a later
lookup finds the version gone, `GetSegment` issues orders from the pin. Nodes still serve the pieces. Each lookup is authorized and each
delivery is metered as before, and no replicated command changes. The Go client takes no pins, because it can return `ErrObjectChanged`.

**Rejected designs.** Orders fetched in advance expire after an hour, and would keep a revoked key reading. A delayed deletion of the records would
change a replicated command, and keep deleted data audited, repaired and charged.

**Result.** All 9 downloads of the same script that overlapped an overwrite were exact. An object of 300 parts was read to its end after its deletion.
A new gateway reads from coordinators of 7556186, without pins.

**Cost.** A range with several segments makes one more call per 256 segments, and one more per segment after an overwrite. These count toward the
request rate. Pins take up to 1/32 of the gateway's memory limit. With a `gc.trash_retention` below 24 hours, a download can request purged pieces
for longer than the hour of an order; those requests [are not scored](pins-3-purged-reads-count-against-nodes.md). The median time to the first byte of
30 requests, with 49 nodes on one loaded machine:

| Segments in the range | Before | After |
|---|---|---|
| 1 | 11.5 ms | 10.7 ms |
| 12 | 14.1 ms | 13.2 ms |
| 300 | 13.5 ms | 15.4 ms |

Another run with the fix, beside the package tests, gave 20.9, 27.8 and 39.1 ms.

**Fix.** Pins had seven documented exceptions, and were replaced by [retained versions](../retained-versions.md).

**Tests.** `TestReplacement/DownloadFinishesItsVersion` in `internal/gateway`, `client/retained_version_test.go`, and `retained_test.go` in
`internal/coordinator/metadata` and `internal/coordinator/objectapi`.

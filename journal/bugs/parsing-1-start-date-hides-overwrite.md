# parsing-1: the date of an upload's start hid an overwrite

A model that tested the fixes of reports-52 and requests-2 found it. If an upload began in the second of the version that it
replaced, date conditions gave 304 for ever, and `If-Range` joined both versions. A sync from the bucket that ran during the
upload never copied the new bytes, because its copy of the old ones had a later date.

**Cause.** Those fixes dated an object by the start of its upload, although the old version is readable until the commit.

**Fix.** The key's previous version bounds the date; [requests-2](requests-2-late-last-modified-hides-change.md) has the rule. A deletion
leaves that bound in a tombstone, which lasts an hour, and longer while the key has a multipart upload. I rejected one bound for a
whole shard: deletions of other keys would raise every date to its commit, and so undo
[reports-52](reports-52-multipart-last-modified-hides-change.md) in a busy cluster.

**Inherent.** A sync from the bucket that copies the old version during a multipart overwrite misses a new one of the same size.
requests-2 shows that no date prevents both this and reports-52. Date conditions detect that overwrite.

**Test.** In `TestGateway/*`: `DateOfASlowPutShowsTheOverwrite`, `MultipartDateFollowsTheReplacedOne` and
`DateDiffersFromThatOfADeletedVersion`. `TestTombstoneLastsUntilTheCompletionOfAnUpload`.
The remainder is [documented behaviour](../../docs/s3.md), checked by
`TestGateway/*/SyncMissesAMultipartOverwrite`.

**Cost.** From feature version 3, each deleted object leaves two rows with its key for an hour. The effect on the rate of deletions was
not measured. A sync misses a change of the upload's source that precedes the bound.

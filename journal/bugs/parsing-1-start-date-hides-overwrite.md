# parsing-1: the date of an upload's start hid an overwrite

A model that tested the fixes of reports-52 and requests-2 found it. If an upload began in the second of the version that it
replaced, date conditions gave 304 for ever, and `If-Range` joined both versions. A sync from the bucket that ran during the
upload never copied the new bytes, because its copy of the old ones had a later date.

**Cause.** Those fixes dated an object by the start of its upload, although the old version is readable until the commit.

**Fix.** A PutObject, a copy and `nimbara cp` have the date of their commit again, which reopens
[requests-2](requests-2-late-last-modified-hides-change.md). A multipart object has that of its initiation, but at least the second
after the commit of the version that it replaces, and at most that of its own commit.

**Open, for multipart uploads only.**

- A sync from the bucket that copies the old version during the upload misses a new one of the same size. No date prevents both
  this and [reports-52](reports-52-multipart-last-modified-hides-change.md); requests-2 has the argument. I kept that fix: its bug can
  leave a mixture of two states of a file as the only backup, and the initiation is the date that Amazon documents.
- A version with the upload's date that is *deleted* before the completion leaves no row, so date conditions take the new object
  for it. Marking the key's uploads at each deletion would be unbounded work in one log entry, and miss a deletion just before the
  initiation. It needs a tombstone for each deleted key, which I did not try.

**Test.** In `TestGateway/*`: `DateOfASlowPutShowsTheOverwrite` and `MultipartDateFollowsTheReplacedOne`. Expected failures:
`SyncDetectsAMultipartOverwrite` and `DateDiffersFromThatOfADeletedVersion`.

**Cost.** If the key was written in or after the second of the initiation, a sync misses a change of the upload's source that
precedes the end of that write's second.

# requests-2: a sync missed a change during a PutObject or a copy

A model that tested the product found it. If the source changed during the upload and kept its size, the destination kept the old
bytes under a later date.

**Cause.** The date was that of the commit.

**Failed attempt.** Dating every object by the start of its upload hid overwrites: [parsing-1](parsing-1-start-date-hides-overwrite.md).

**Fix.** The date is the start of the upload, raised to a bound from the key's previous version, and at most the commit.

| Previous version | Bound of a put or a copy | Bound of a multipart upload |
|---|---|---|
| None | An hour before the commit | None |
| Deleted | That, its deletion, and the second after its commit | Its deletion, and the second after its commit |
| Replaced | The commit | The second after its commit |

**Open for overwrites, where no date is right.** For equal sizes, a sync transfers if the source's date follows the destination's.
Let an upload from file F replace key K. It reads F at time 0, and commits at time 9. At time 5, another client downloads the old K
and uploads it as key B.

1. B's date is at least 5. The gateway sees the same requests if B is the upload of an unrelated file that was written at 5, and with an
   earlier date every sync would upload that file again.
2. A sync from K to B must transfer, so K's date follows 5.
3. F may have changed at time 1, which no request shows. A sync from F to K must then transfer, so K's date precedes 1.

Both syncs send the same listing request, so no rule meets 2 and 3. A put meets 2: an acknowledged overwrite is covered by a guarantee,
and a source that changes during its upload is not. A multipart upload meets 3, which is Amazon's documented rule and the fix of
[reports-52](reports-52-multipart-last-modified-hides-change.md). If K has no readable version during the upload, there is no B, and the start meets both.

If B is made by CopyObject, the gateway knows its source and could give it an earlier date. That only moves the conflict. Let key C be
written at time 3. A sync from B to C must transfer, so B's date follows 3, and K's date still follows 1.

I rejected choosing by whether the old version was read during the upload. That would make each download a replicated write, and any
reader would still hide a change of F.

**Test.** `TestGateway/*/SyncDetectsAChangeDuringAPut`, `TestPutDateIsItsStartUnlessAnotherVersionWasReadableLater`.
The remainder is [documented behaviour](../../docs/s3.md), checked by
`TestGateway/*/SyncMissesAChangeDuringAnOverwrite`.

**Cost.** It needs feature version 3. A put of a new key that spans two seconds reads one more row and stores 10 more bytes. A program
that polls for new keys by their dates needs a margin of an upload's duration, as it does for multipart uploads.

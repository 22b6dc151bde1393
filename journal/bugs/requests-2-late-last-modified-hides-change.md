# requests-2: a sync misses a change during a PutObject or a copy

**Open.** A model that tested the product found it. If the source changes during the upload and keeps its size, the destination
keeps the old bytes under a later date.

**Cause.** The date is that of the commit.

**Failed attempt.** Gateways and `nimbara cp` sent the start of the upload as the date. That caused
[parsing-1](parsing-1-start-date-hides-overwrite.md), and I undid it.

**Why no date is right.** A sync transfers if the source's date follows the destination's, and reads both from listings. Let an upload
read its source at time R and commit at C. As a destination, the object needs a date of at most R, because its source can change
just after R. As a source it needs one of at least C, because the old version can be copied until C. R precedes C, and a listing does
not show in which role it is read. The commit is the safer choice: the start hides an acknowledged overwrite, which breaks a
guarantee, while no guarantee covers a source that changes during its upload.

**Test.** `TestGateway/*/SyncDetectsAChangeDuringAPut`, an expected failure.
